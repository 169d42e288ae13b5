package transport

import (
	"errors"
	"fmt"
	"net"
	"slices"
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

type from struct {
	net.Conn
	ip string
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(f.ip)} }

func TestAFloodOfHandshakesFromOneMachineKeepsNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, served := new(turnstile), make(chan string, 1000)
		begin := func(ip string) {
			server, client := net.Pipe()
			t.Cleanup(func() { client.Close() })
			go client.Write([]byte{1})
			go func() {
				c := newPacedConn(from{server, ip}, tokens)
				c.Read(make([]byte, 1))
				served <- ip
				c.finish()
			}()
			synctest.Wait()
		}
		// One of the callers may share the flood's counter by chance, but hardly all three.
		callers := []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}
		for i := range 300 {
			if begin(fmt.Sprintf("2001:db8::%x", i)); i == 100 {
				for _, ip := range callers {
					begin(ip)
				}
			}
		}
		tokens.release()
		if first := <-served; !slices.Contains(callers, first) {
			t.Errorf("%s went first", first)
		}
	})
}
