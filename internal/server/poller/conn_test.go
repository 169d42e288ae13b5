package poller

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/timing"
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

func start(t *testing.T) *Poller { return startWith(t, func() {}) }

// startWith returns a poller that has a turn at least as often as a node.
func startWith(t *testing.T, turn func()) *Poller {
	p, err := New(Config{CPUs: 4, Turn: func() time.Duration { turn(); return timing.Tick }})
	check(t, err)
	t.Cleanup(func() { p.Close(0) })
	return p
}

// startHeld returns a poller that is held in its first turn, and so does nothing, until resume is called.
// Meanwhile the test may act for that turn. onTurn is called in each of the later ones.
func startHeld(t *testing.T, onTurn func()) (p *Poller, resume func()) {
	entered, release := make(chan struct{}), make(chan struct{})
	turn := func() { close(entered); <-release }
	p = startWith(t, func() { turn(); turn = onTurn })
	<-entered
	resume = sync.OnceFunc(func() { close(release) })
	t.Cleanup(resume)
	return p, resume
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it never happened that " + what)
		}
	}
}

func sendFrame(t *testing.T, client net.Conn, payload []byte) {
	t.Helper()
	_, err := client.Write(frame.Append(nil, message(payload).Encode))
	check(t, err)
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

// A noted message says when it is encoded.
type noted func()

func (n noted) Encode(dst []byte) []byte { n(); return dst }

func TestControlIsWrittenFirstAndReplicationSecond(t *testing.T) {
	p, err := newPoller(Config{CPUs: 4})
	check(t, err)
	defer p.Close(0)
	var conns []*Conn
	for _, class := range []Class{Ordinary, Replication, Control} {
		_, accepted := socketPair(t)
		conns = append(conns, adopt(t, p, accepted, Options{Class: class}, newHooks(nil)))
	}
	written := make(chan Class, len(conns))
	p.config.Turn = sync.OnceValue(func() time.Duration {
		for _, c := range conns {
			c.Send(noted(func() { written <- c.options.Class }), 0)
		}
		return timing.Tick
	})
	p.start()
	if order := []Class{<-written, <-written, <-written}; !slices.Equal(order, []Class{Control, Replication, Ordinary}) {
		t.Errorf("the classes were written in the order %v", order)
	}
}

func TestSmallMessagesThatWaitForRoomAreEncodedAndKeepTheirOrder(t *testing.T) {
	const size = 32 << 20 // More than a socket takes.
	client, accepted := socketPair(t)
	c := adopt(t, start(t), accepted, Options{}, newHooks(nil))
	encoded := make(chan struct{})
	c.SendNow(message(make([]byte, size)), size)
	c.SendNow(message("second"), 6)
	c.SendNow(noted(func() { close(encoded) }), 0)
	<-encoded
	for _, want := range []int{size, len("second"), 0} {
		payload, err := frame.Read(client, size)
		if check(t, err); len(payload) != want {
			t.Fatalf("got a frame of %d bytes, want %d", len(payload), want)
		}
	}
}

// A link tells a dead peer from a slow one by this reason.
func TestAWriterDoesNotReplaceTheReasonForClosing(t *testing.T) {
	p := start(t)
	for range 300 {
		client, accepted := socketPair(t)
		h := newHooks(nil)
		c := adopt(t, p, accepted, Options{Class: Control}, h)
		var closing sync.WaitGroup
		closing.Go(func() { c.Close(io.EOF) })
		for sent := 0; len(h.closed) == 0 && sent < 1000; sent++ {
			c.SendNow(message(nil), 0)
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

func TestHeldMessagesLeaveInOrderOnceTheyAreReleased(t *testing.T) {
	steps := make(chan func(), 1)
	p := startWith(t, func() {
		if len(steps) > 0 {
			(<-steps)()
		}
	})
	client, accepted := socketPair(t)
	c := adopt(t, p, accepted, Options{}, newHooks(nil))
	expect := func(want string) {
		t.Helper()
		got, err := frame.Read(client, 100)
		check(t, err)
		if string(got) != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	steps <- func() {
		c.Send(message("before"), 0)
		c.Hold()
		c.Send(message("held"), 0)
	}
	expect("before")
	c.SendNow(message("passing"), 0)
	expect("passing")
	steps <- func() {
		c.Send(message("held too"), 0)
		c.Release()
		c.Send(message("after"), 0)
	}
	expect("held")
	expect("held too")
	expect("after")
	eventually(t, "nothing counted as unsent", c.Drained)
}
