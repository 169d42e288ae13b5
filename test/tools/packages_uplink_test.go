//go:build tools

package tools

import (
	"bytes"
	"io"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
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

// slowUplinkTo returns the address of a proxy that passes 500 kB a second towards a node.
func slowUplinkTo(t *testing.T, addr string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(caller net.Conn) {
		defer caller.Close()
		node, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer node.Close()
		go io.Copy(caller, node)
		for buffer := make([]byte, 5000); err == nil; {
			var n int
			n, err = caller.Read(buffer)
			time.Sleep(time.Duration(n) * 2 * time.Microsecond)
			node.Write(buffer[:n])
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go pass(caller)
		}
	}()
	return listener.Addr().String()
}

// checkAppendBesideAWatch is for Node.js, whose grants of HTTP/2's window wait behind a large append on a slow uplink.
func checkAppendBesideAWatch(t *testing.T, dir string) {
	c := startCluster(t)
	const program = `import { Tideline } from "@harborline/tideline";
const { Producer } = await import(new URL("producer.js", import.meta.resolve("@harborline/tideline")));
const [client, feeder] = [new Tideline({ addrs: process.env.SLOW, timeoutMs: 60_000 }), new Tideline()];
setInterval(() => feeder.append("feed", Buffer.alloc(10_000)), 50);
const events = client.watch({ stream: "feed" });
await events.next();
void (async () => { for await (const event of events) void event; })();
const { detach } = Producer.prototype;
let moves = 0;
Producer.prototype.detach = function (why) { if (why.message.includes(process.env.SLOW) && ++moves === 2) process.exit(1); detach.call(this, why); };
await client.append("large", [Buffer.alloc(1e6), Buffer.alloc(1e6)]);
console.log("stored");
process.exit();`
	lines := `echo "$PROGRAM" >beside.js; exec node beside.js`
	expect(t, run(t, "env", script(dir, lines, "PROGRAM="+program, "SLOW="+slowUplinkTo(t, c.addr), addrVariable(c.Addrs()...))...), "stored")
}
