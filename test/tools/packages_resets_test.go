//go:build tools

package tools

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
)

// resetTogether gives each call an empty message. Once it has several, it resets them all in one packet, as a proxy may when their node dies.
func resetTogether(conn net.Conn, rounds *atomic.Int64) {
	defer conn.Close()
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
	encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc", Sensitive: true})
	io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	out := bufio.NewWriter(conn)
	framer := http2.NewFramer(out, conn)
	framer.WriteSettings()
	var calls []uint32
	for out.Flush() == nil {
		frame, err := framer.ReadFrame()
		if err != nil {
			return
		}
		if settings, ok := frame.(*http2.SettingsFrame); ok && !settings.IsAck() {
			framer.WriteSettingsAck()
		}
		if id := frame.Header().StreamID; frame.Header().Type == http2.FrameHeaders {
			message := make([]byte, 5)
			if calls = append(calls, id); id == 1 { // The pipeline.
				mark, _ := proto.Marshal(&api.Outcomes{Mark: []byte("mark")})
				message = append([]byte{0, 0, 0, 0, byte(len(mark))}, mark...)
			}
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true})
			framer.WriteData(id, false, message)
			if len(calls) == 7 {
				framer.WritePing(false, [8]byte{})
			}
		}
		if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
			for _, id := range calls {
				framer.WriteRSTStream(id, http2.ErrCodeInternal)
			}
			calls = nil
			rounds.Add(1)
		}
	}
}

// checkResets is for Node.js, which spins for good if a call is cancelled while it is still reading such a packet.
func checkResets(t *testing.T, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	var rounds atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go resetTogether(conn, &rounds)
		}
	}()
	const program = `import { Tideline } from "@harborline/tideline";
const client = new Tideline();
setInterval(() => client.append("s", "x").catch(() => {}), 1);
(async () => { for await (const _ of client.watch({ stream: "w" })); })();
for (let i = 0; i < 5; i++) (async () => { for (;;) await client.discover("web").catch(() => {}); })();`
	start(t, "env", script(dir, `echo "$PROGRAM" >resets.js; ulimit -d 2000000 -c 0; exec node resets.js`, "PROGRAM="+program, addrVariable(listener.Addr().String()))...)
	await(t, func() string { return strconv.FormatBool(rounds.Load() >= 20) }, "true")
}
