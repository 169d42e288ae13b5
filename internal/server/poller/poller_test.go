package poller

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
)

// moment is long enough for an idle poller to have done whatever it would.
const moment = 100 * time.Millisecond

type message []byte

func (m message) Encode(dst []byte) []byte { return append(dst, m...) }

// An echo sends each frame back.
type echo struct {
	*Conn
	closed chan struct{}
}

func (e echo) Frame(payload []byte) error {
	e.SendNow(message(bytes.Clone(payload)), len(payload))
	return nil
}

func (echo) Receiving() {}

func (e echo) Closed(error) { close(e.closed) }

func connect(t *testing.T) (net.Conn, echo) {
	t.Helper()
	p := start(t)
	client, accepted := socketPair(t)
	e := echo{closed: make(chan struct{})}
	check(t, p.Adopt(accepted, Options{MaxFrame: 4 << 20}, func(c *Conn) Handler { e.Conn = c; return e }))
	return client, e
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFramesOfEverySizeComeBackInOrder(t *testing.T) {
	client, _ := connect(t)
	var payloads [][]byte
	var wire []byte
	for i := range 300 {
		payload := bytes.Repeat([]byte{byte(i)}, 1+i%7<<(i%19))
		payloads, wire = append(payloads, payload), frame.Append(wire, func(b []byte) []byte { return append(b, payload...) })
	}
	// Nothing is read until all is written, so the socket fills on the way back.
	for chunk := 1; len(wire) > 0; chunk = chunk*3 + 1 {
		n, err := client.Write(wire[:min(chunk, len(wire))])
		check(t, err)
		wire = wire[n:]
	}
	for i, want := range payloads {
		payload, err := frame.Read(client, api.MaxResponseBytes)
		check(t, err)
		if !bytes.Equal(payload, want) {
			t.Fatalf("frame %d came back with %d bytes, want %d", i, len(payload), len(want))
		}
	}
}

func TestAConnectionThatIsNotReadIsCongestedAndThenClosed(t *testing.T) {
	_, e := connect(t)
	megabyte := make(message, 1<<20)
	for !e.Congested() {
		e.SendNow(megabyte, len(megabyte))
	}
	select {
	case <-e.closed:
		t.Fatal("the connection closed when it should only have been congested")
	default:
	}
	for range 2 * abandonBytes >> 20 {
		e.SendNow(megabyte, len(megabyte))
	}
	<-e.closed
	if held := e.unsent.Load(); held > abandonBytes+2<<20 {
		t.Errorf("it held %d bytes", held)
	}
}

// Descriptors are closed from both ends and used again, while answers are on their way.
func TestAnAnswerNeverReachesTheNextOwnerOfItsDescriptor(t *testing.T) {
	p := start(t)
	visit := func(listener net.Listener, name []byte) error {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return err
		}
		defer client.Close()
		accepted, err := Listener{listener}.Accept()
		if err != nil {
			return err
		}
		e := echo{closed: make(chan struct{})}
		if err := p.Adopt(accepted, Options{MaxFrame: 4 << 20}, func(c *Conn) Handler { e.Conn = c; return e }); err != nil {
			return err
		}
		defer func() { go e.Close(io.EOF) }()
		if _, err := client.Write(bytes.Repeat(frame.Append(nil, func(b []byte) []byte { return append(b, name...) }), 50)); err != nil {
			return err
		}
		payload, err := frame.Read(client, 1<<10)
		if err == nil && !bytes.HasSuffix(payload, name) {
			err = fmt.Errorf("%s was sent %q", name, payload)
		}
		return err
	}
	var visitors errgroup.Group
	for i := range 8 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		defer listener.Close()
		visitors.Go(func() (err error) {
			for j := 0; j < 100 && err == nil; j++ {
				err = visit(listener, fmt.Appendf(nil, "visit %d.%d", i, j))
			}
			return err
		})
	}
	check(t, visitors.Wait())
}

func TestABadFrameClosesTheConnection(t *testing.T) {
	client, e := connect(t)
	_, err := io.WriteString(client, "these bytes are not a frame")
	check(t, err)
	<-e.closed
}

// A stuck handler doesn't return from a frame until it is released.
type stuck struct{ entered, release chan struct{} }

func (s stuck) Frame([]byte) error {
	close(s.entered)
	<-s.release
	return nil
}

func (stuck) Receiving() {}

func (stuck) Closed(error) {}

func TestTheLagGrowsUntilTheSocketsAreRead(t *testing.T) {
	const delay = 3 * moment
	p := start(t)
	client, accepted := socketPair(t)
	s := stuck{make(chan struct{}), make(chan struct{})}
	adopt(t, p, accepted, Options{MaxFrame: 1 << 10}, s)
	_, err := client.Write(frame.Append(nil, message("renew").Encode))
	check(t, err)

	<-s.entered
	time.Sleep(delay)
	if lag := p.Lag(); lag < delay {
		t.Errorf("after %v without a read, the lag is %v", delay, lag)
	}
	close(s.release)
	for end := time.Now().Add(time.Minute); p.Lag() >= delay; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("an idle poller has a lag of %v", p.Lag())
		}
	}
}
