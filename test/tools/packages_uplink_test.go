//go:build tools

package tools

import (
	"bytes"
	"io"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
)

// answerWithoutReading is a node behind a slow uplink. It has a pulse, and acknowledges
// the first append after longer than any silence that a client allows.
func answerWithoutReading(conn net.Conn) {
	defer conn.Close()
	io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	framer := http2.NewFramer(conn, conn)
	const pipeline, window = 1, math.MaxInt32 / 2
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	framer.WriteSettingsAck()
	framer.WriteWindowUpdate(0, window)
	for called := false; !called; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return
		}
		called = frame.Header().Type == http2.FrameHeaders
	}
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
	encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc"})
	err := framer.WriteHeaders(http2.HeadersFrameParam{StreamID: pipeline, BlockFragment: headers.Bytes(), EndHeaders: true})
	for began := time.Now(); err == nil; time.Sleep(api.PulseInterval / 2) {
		pulse := &api.Outcomes{Mark: []byte("mark")}
		if time.Since(began) > 3*time.Second {
			pulse.Outcomes = []*api.Outcome{{Write: new(api.WriteResponse)}}
		}
		message, _ := proto.Marshal(pulse)
		err = framer.WriteData(pipeline, false, append([]byte{0, 0, 0, 0, byte(len(message))}, message...))
	}
}

// checkSlowUplink is for Node.js, whose HTTP/2 reads nothing while a write is unfinished.
func checkSlowUplink(t *testing.T, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answerWithoutReading(conn)
		}
	}()
	const program = `import { Tideline } from "@harborline/tideline";
const client = new Tideline();
await Promise.race(Array.from({ length: 20 }, () => client.append("s", Buffer.alloc(1e6))));
console.log("acknowledged");
process.exit();`
	lines := `echo "$PROGRAM" >uplink.js; exec node uplink.js`
	expect(t, run(t, "env", script(dir, lines, "PROGRAM="+program, addrVariable(listener.Addr().String()))...), "acknowledged")
}

// A floodingNode stops reading a connection once that has a watch, as if an upload filled the link. It then sends the watch 2 MB.
type floodingNode struct {
	uselessNode
	net.Listener
	// clogged has the addresses of those connections' callers.
	clogged sync.Map
	over    <-chan struct{}
}

type cloggingConn struct {
	net.Conn
	node *floodingNode
}

func (n *floodingNode) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	return cloggingConn{conn, n}, err
}

func (c cloggingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if _, clogged := c.node.clogged.Load(c.RemoteAddr().String()); clogged {
		<-c.node.over
		return 0, net.ErrClosed
	}
	return n, err
}

func (n *floodingNode) WatchPipeline(call api.Tideline_WatchPipelineServer) error {
	r, err := call.Recv()
	if err != nil {
		return err
	}
	n.clogged.Store(callerOf(call.Context()), true)
	for i := 1; i <= 200 && err == nil; i++ {
		events := []*api.Event{{Type: api.Event_APPENDED, Offset: uint64(i), Data: make([]byte, 10_000)}}
		err = call.Send(&api.WatchManyResponse{Parts: []*api.WatchManyResponse_Part{{Id: r.Changes[0].Id, Events: events}}})
	}
	<-call.Context().Done()
	return nil
}

// checkWatchBesideAnUpload is for Node.js, whose grants of HTTP/2's window wait behind a large append on a slow uplink.
// A node that needed them could send neither events nor its pulse.
func checkWatchBesideAnUpload(t *testing.T, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	n, server := &floodingNode{Listener: listener, over: t.Context().Done()}, grpc.NewServer()
	api.RegisterTidelineServer(server, n)
	go server.Serve(n)
	t.Cleanup(server.Stop)
	const program = `import { Tideline } from "@harborline/tideline";
for await (const { offset } of new Tideline().watch({ stream: "feed" }, { after: "c" })) if (offset === 200n) console.log("all have come");`
	lines := `echo "$PROGRAM" >beside.js; exec node beside.js`
	await(t, start(t, "env", script(dir, lines, "PROGRAM="+program, addrVariable(listener.Addr().String()))...).output, "all have come")
}
