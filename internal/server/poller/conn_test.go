package poller

import (
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
)

// hooks is a Handler made of functions.
type hooks struct {
	frame  func()
	closed chan error
}

func (h hooks) Frame([]byte) error { h.frame(); return nil }
func (hooks) Receiving()           {}
func (h hooks) Closed(why error)   { h.closed <- why }

func newHooks(frame func()) hooks { return hooks{frame, make(chan error, 1)} }

func start(t *testing.T) *Poller {
	p, err := New(func() {})
	check(t, err)
	t.Cleanup(func() { p.Close(0) })
	return p
}

func socketPair(t *testing.T) (client, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { client.Close() })
	check(t, client.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err = Listener{listener}.Accept()
	check(t, err)
	return client, accepted
}

func adopt(t *testing.T, p *Poller, conn net.Conn, o Options, h Handler) (adopted *Conn) {
	check(t, p.Adopt(conn, o, func(c *Conn) Handler { adopted = c; return h }))
	return adopted
}

func TestAnUrgentConnectionIsReadInTheFirstRoundOfACrowd(t *testing.T) {
	const crowd = 600 // More than a round takes.
	p := start(t)
	p.reading.Lock()
	resume := sync.OnceFunc(p.reading.Unlock)
	defer resume()

	var others int
	ahead := make(chan int, 1)
	for i := range crowd + 1 {
		client, accepted := socketPair(t)
		h := newHooks(func() { others++ })
		if i == crowd {
			h.frame = func() { ahead <- others }
		}
		_, err := client.Write(frame.Append(nil, message(nil).Encode))
		check(t, err)
		adopt(t, p, accepted, Options{Urgent: i == crowd}, h)
	}
	resume()
	if n := <-ahead; n == crowd && runtime.GOOS == "linux" {
		t.Error("it waited for the whole crowd")
	}
}

// A noted message says when it is encoded.
type noted func()

func (n noted) Encode(dst []byte) []byte { n(); return dst }

func TestUrgentConnectionsAreWrittenFirst(t *testing.T) {
	p := start(t)
	var conns []*Conn
	for _, urgent := range []bool{false, true} {
		_, accepted := socketPair(t)
		conns = append(conns, adopt(t, p, accepted, Options{Urgent: urgent}, newHooks(nil)))
	}
	// A new connection is given to a courier once, which must be over.
	for settled := false; !settled; time.Sleep(time.Millisecond) {
		p.reading.Lock()
		p.mu.Lock()
		settled = p.couriers == 0
		p.mu.Unlock()
		for _, c := range conns {
			c.io.Lock()
			settled = settled && !c.blocked
			c.io.Unlock()
		}
		p.reading.Unlock()
	}
	var order []bool
	for _, c := range conns {
		c.Send(noted(func() { order = append(order, c.options.Urgent) }), 0)
	}
	if p.Write(p.Sent()); !slices.Equal(order, []bool{true, false}) {
		t.Errorf("in order of writing, they were urgent: %v", order)
	}
}

// A link tells a dead peer from a slow one by this reason.
func TestAWriterDoesNotReplaceTheReasonForClosing(t *testing.T) {
	p := start(t)
	for range 300 {
		client, accepted := socketPair(t)
		h := newHooks(nil)
		c := adopt(t, p, accepted, Options{Urgent: true}, h)
		var closing sync.WaitGroup
		closing.Go(func() { c.Close(io.EOF) })
		for buffer := new([]byte); len(h.closed) == 0; {
			c.write(buffer)
		}
		closing.Wait()
		client.Close()
		if why := <-h.closed; !errors.Is(why, io.EOF) {
			t.Fatalf("it was closed for %q", why)
		}
	}
}

// An answering stream writes whenever it reads, as TLS does for a key update.
type answering struct {
	net.Conn
	answer []byte
}

func (a answering) NetConn() net.Conn { return a.Conn }

func (a answering) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	for range n {
		a.Conn.Write(a.answer)
	}
	return 0, err
}

func TestAStreamsOwnAnswersAreBounded(t *testing.T) {
	client, accepted := socketPair(t)
	h := newHooks(nil)
	adopt(t, start(t), answering{accepted, make([]byte, 1<<20)}, Options{}, h)
	_, err := client.Write(make([]byte, 3*abandonBytes/2>>20))
	check(t, err)
	if why := <-h.closed; !errors.Is(why, errAbandoned) {
		t.Errorf("it was closed for %q", why)
	}
}
