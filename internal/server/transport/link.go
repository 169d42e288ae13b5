package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/internal/socketio"
)

const (
	// Send drops an envelope if queuedEnvelopes wait for a connection to be made,
	// or queuedBytes for room in it.
	queuedEnvelopes = 4096
	queuedBytes     = 32 << 20
	// unacknowledgedLimit ends a connection whose peer has stopped reading.
	unacknowledgedLimit = 2 * time.Second
	// idleLimit is how long an unused link lasts, so that old addresses are forgotten.
	idleLimit = time.Minute
	// strayLimit is how long a connection lasts that has reached a node of another name.
	strayLimit = time.Second

	// A connection found resending by stallChecks checks in a row is given up.
	// TCP doubles its wait each time, and would sleep long past a partition's end.
	stallChecks        = 3
	stallCheckInterval = 100 * time.Millisecond
)

var (
	errStalled = errors.New("nothing sent is being acknowledged")
	errIdle    = errors.New("unused")
)

type linkID struct {
	addr string
	lane peer.Lane
}

// A link sends one lane to one address. Its goroutine makes connections and
// watches over them, and the poller writes to them.
type link struct {
	linkID
	peers *Peers
	// wanted is signalled by each send. heard is signalled when the address dials us,
	// and so is worth dialling now.
	wanted, heard chan struct{}
	// down is set from a logged failure until the next success.
	down bool
	// sent and resent count the packets of all its connections.
	sent, resent atomic.Uint64
	// refused is set if the failure that was last logged was a refusal.
	refused bool

	mu sync.Mutex // guards the rest
	// conn is nil while the link is not up, and envelopes wait in queue.
	conn  *poller.Conn
	queue []*peer.Envelope
	// astray is set while conn leads to a node that advertises another address.
	astray bool
}

// A sender is one of the ways to queue a message on a connection.
type sender func(*poller.Conn, poller.Message, int)

func (l *link) send(e *peer.Envelope, by sender) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.conn == nil && len(l.queue) < queuedEnvelopes:
		l.queue = append(l.queue, e)
	case l.conn != nil && l.conn.Backlog() < queuedBytes:
		if e := l.carried(e); e != nil {
			by(l.conn, (*sentOnce)(e), e.Weight())
		}
	}
	signal(l.wanted)
}

// sentOnce is an envelope in a connection's outbox, which encodes it once.
type sentOnce peer.Envelope

func (s *sentOnce) Encode(dst []byte) []byte {
	e := (*peer.Envelope)(s)
	defer e.Sent()
	return e.Encode(dst)
}

// use sends the queue on conn, and all that follows. With nil it drops the queue:
// by the time a link that is down could deliver it, it would only stand in the
// way of fresh envelopes.
func (l *link) use(conn *poller.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn != nil {
		for _, e := range l.queue {
			if e := l.carried(e); e != nil {
				conn.SendNow(e, e.Weight())
			}
		}
	}
	l.conn, l.queue, l.astray = conn, nil, l.astray && conn != nil
}

// carried returns what the present connection may carry of an envelope, or nil.
func (l *link) carried(e *peer.Envelope) *peer.Envelope {
	switch {
	case !l.astray:
		return e
	case e.StatusRequest == nil:
		return nil
	}
	return &peer.Envelope{From: e.From, MetaMessages: peer.MetaMessages{StatusRequest: e.StatusRequest}}
}

// run connects whenever there is something to send, until the link is idle or
// the node closes.
func (l *link) run(ctx context.Context) {
	for {
		select {
		case <-l.wanted:
		case <-time.After(idleLimit):
			return
		case <-l.peers.closing:
			return
		}

		err := l.connect(ctx)
		l.use(nil)
		if err == nil || errors.Is(err, errIdle) || ctx.Err() != nil {
			return
		}
		l.failed(err)

		select {
		case <-time.After(redialInterval):
		case <-l.heard:
		case <-l.peers.closing:
			return
		}
	}
}

func (l *link) failed(err error) {
	if l.lane == peer.Control && hungUp(err) {
		l.peers.config.Disconnected(l.addr)
	}
	// A peer that was stopped may come back with another release. Its refusal is then the only sign of that.
	if refused := errors.Is(err, errTurnedAway); !l.down || refused && !l.refused {
		l.down, l.refused = true, refused
		l.peers.config.Log.Warn("link is down", "peer", l.addr, "lane", l.lane.String(), "error", err)
	}
}

// connect runs one connection. It returns nil once the node is closing and all
// is written.
func (l *link) connect(ctx context.Context) (err error) {
	config := &l.peers.config
	socket, err := dial(ctx, &config.Dialer, l.addr, func() { l.use(nil) })
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()

	stream, out := config.secure(&poller.Socket{Conn: socket}, l.addr), newEnd()
	reached, err := greet(stream, hello{lane: l.lane, from: config.Addr})
	if err != nil {
		return err
	}
	if err := out.adopt(config.Poller, stream, l.lane, out); err != nil {
		return err
	}
	defer func() { out.conn.Close(err) }()
	out.conn.Control(func(fd int) { limitUnacknowledged(fd, unacknowledgedLimit) })
	if reached != l.addr {
		return l.ask(ctx, out, reached)
	}
	if l.down {
		l.down = false
		config.Log.Info("link is up", "peer", l.addr, "lane", l.lane.String())
	}
	l.use(out.conn)
	return l.watch(ctx, out)
}

// ask runs a connection that has reached a node of another name, for strayLimit at most.
func (l *link) ask(ctx context.Context, out *end, reached string) error {
	l.mu.Lock()
	l.astray = true
	l.mu.Unlock()
	stray := fmt.Errorf("the node that answers there is %s", reached)
	defer time.AfterFunc(strayLimit, func() { out.conn.Close(stray) }).Stop()
	l.use(out.conn)
	return l.watch(ctx, out)
}

// watch returns when the connection has ended or should. It sleeps while nothing
// is in flight.
func (l *link) watch(ctx context.Context, out *end) error {
	timer := time.NewTimer(stallCheckInterval)
	defer timer.Stop()
	// wanted is nil while the timer is set for a check, and not for idleLimit.
	var wanted chan struct{}
	var counted packets
	for strikes := 0; ; {
		select {
		case err := <-out.closed:
			return err
		case <-l.peers.closing:
			for !out.conn.Drained() && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return nil
		case <-wanted:
			wanted = nil
			timer.Reset(stallCheckInterval)
			continue
		case <-timer.C:
		}
		if wanted != nil {
			return errIdle
		}

		var inFlight, resending bool
		out.conn.Control(func(fd int) {
			inFlight, resending = socketio.SendState(uintptr(fd))
			l.countPackets(fd, &counted)
		})
		if !resending {
			strikes = 0
		} else if strikes++; strikes == stallChecks {
			return errStalled
		}
		if inFlight {
			timer.Reset(stallCheckInterval)
		} else {
			wanted = l.wanted
			timer.Reset(idleLimit)
		}
	}
}

type packets struct{ sent, resent uint32 }

// countPackets adds what a connection has sent since it was last counted.
func (l *link) countPackets(fd int, counted *packets) {
	sent, resent := socketio.Packets(uintptr(fd))
	if sent == 0 {
		return
	}
	resent = max(resent, counted.resent) // It falls when one turns out to have been needless.
	l.sent.Add(uint64(sent - counted.sent))
	l.resent.Add(uint64(resent - counted.resent))
	*counted = packets{sent, resent}
}

// signal leaves a token in c, unless one is there.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
