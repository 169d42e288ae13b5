package transport

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/harborline/tideline/internal/server/poller"
)

func TestTheNewestHandshakeComputesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, computing := NewMux(nil, nil), make(chan *pacedConn)
		var all []*pacedConn
		for range 100 {
			server, client := net.Pipe()
			c := newPacedConn(server, m.computing)
			all = append(all, c)
			go client.Write([]byte{1})
			go func() {
				c.Read(make([]byte, 1))
				computing <- c
			}()
			synctest.Wait()
		}
		var last *pacedConn
		for range all {
			last = <-computing
			last.finish()
			synctest.Wait()
		}
		if last == all[len(all)-1] {
			t.Error("the newest waited for all the others, whose callers have left by then")
		}
	})
}

func TestNoHandshakeIsComputedForACallerThatHasLeft(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	client.Write(make([]byte, 16<<10))
	client.Close()
	server, err := poller.Listener{Listener: listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()

	// The close may take a moment to arrive, but not as long as reading all this byte by byte.
	c := newPacedConn(server, NewMux(nil, nil).computing)
	defer c.finish()
	for range 16 << 10 {
		if _, err := c.Read(make([]byte, 1)); err != nil {
			return
		}
	}
	t.Error("the handshake was given the bytes of a caller that has hung up")
}
