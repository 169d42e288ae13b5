package transport

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
)

type droppable struct {
	net.Conn
	dropped chan struct{}
}

func (d droppable) Dropped() <-chan struct{} { return d.dropped }

func TestHandshakesTakeTurnsToComputeButNotToWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, dropped := &turnstile{free: 1}, make(chan struct{})
		// begin returns a handshake whose client has sent one byte, and the outcome of reading that.
		begin := func() (*pacedConn, chan error) {
			server, client := net.Pipe()
			t.Cleanup(func() { client.Close() })
			c, read := newPacedConn(droppable{server, dropped}, tokens), make(chan error, 1)
			go client.Write([]byte{1})
			go func() {
				_, err := c.Read(make([]byte, 1))
				read <- err
			}()
			synctest.Wait()
			return c, read
		}
		first, firstRead := begin()
		_, secondRead := begin()
		if len(firstRead) != 1 || len(secondRead) != 0 {
			t.Fatalf("%d and %d handshakes compute, want 1 and 0", len(firstRead), len(secondRead))
		}

		go first.Read(make([]byte, 1)) // Its client says no more.
		if err := <-secondRead; err != nil {
			t.Fatalf("behind a silent client, a handshake got %v", err)
		}

		_, thirdRead := begin()
		close(dropped)
		if err := <-thirdRead; !errors.Is(err, net.ErrClosed) {
			t.Errorf("a handshake whose connection was dropped got %v", err)
		}
	})
}

func TestAHandshakeThatComesByteByByteGoesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := &turnstile{free: 1}
		begin := func() *pacedConn {
			server, client := net.Pipe()
			t.Cleanup(func() { client.Close() })
			go client.Write(make([]byte, 1000))
			return newPacedConn(server, tokens)
		}
		dripping, computing, newcomer := begin(), begin(), begin()
		dripping.answered = true
		for range 100 {
			dripping.Read(make([]byte, 1))
		}
		dripping.release()
		computing.Read(make([]byte, 1))

		next := make(chan *pacedConn, 2)
		for _, c := range []*pacedConn{newcomer, dripping} {
			go func() {
				c.Read(make([]byte, 1))
				next <- c
				c.finish()
			}()
			synctest.Wait()
		}
		if computing.finish(); <-next != newcomer {
			t.Error("a newcomer waits for a handshake that may never end")
		}
	})
}
