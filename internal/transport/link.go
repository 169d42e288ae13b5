package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/peer"
)

const (
	// queuedEnvelopes bounds a link's queue. Beyond it, Send drops.
	queuedEnvelopes = 4096
	// writeBatchBytes is how much a link gathers for one system call.
	writeBatchBytes = 256 << 10
	// unacknowledgedLimit ends a connection whose peer has stopped reading.
	unacknowledgedLimit = 2 * time.Second
	writeTimeout        = 30 * time.Second
	// idleLimit is how long an unused link lasts, so that old addresses are forgotten.
	idleLimit = time.Minute

	// A connection found backing off by stallChecks checks in a row is given up.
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

// A link sends one lane to one address, from its own goroutine.
type link struct {
	linkID
	peers *Peers
	queue chan *peer.Envelope
	// heard is signalled when the address dials us, so it is worth dialling now.
	heard chan struct{}
	// down is set from a logged failure until the next success.
	down bool
}

// run connects whenever there is something to send, until the link is idle or
// the node closes.
func (l *link) run(ctx context.Context) {
	for {
		var first *peer.Envelope
		select {
		case first = <-l.queue:
		case <-time.After(idleLimit):
			return
		case <-l.peers.closing:
			return
		}

		err := l.connectAndSend(ctx, first)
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
	l.discard()
	if l.lane != peer.Control {
		return
	}
	if hungUp(err) {
		l.peers.config.Disconnected(l.addr)
	}
	if !l.down {
		l.down = true
		l.peers.config.Log.Warn("link is down", "peer", l.addr, "error", err)
	}
}

// discard drops the queue. By the time a link that is down could deliver it,
// it would only stand in the way of fresh envelopes.
func (l *link) discard() {
	for range len(l.queue) {
		<-l.queue
	}
}

// connectAndSend runs one connection. It returns nil once the node is closing
// and the queue is written.
func (l *link) connectAndSend(ctx context.Context, first *peer.Envelope) error {
	config := &l.peers.config
	conn, err := dial(ctx, &config.Dialer, l.addr, func() {
		first = nil
		l.discard()
	})
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	context.AfterFunc(ctx, func() { conn.Close() })

	limitUnacknowledged(conn, unacknowledgedLimit)
	stream := config.secure(conn, l.addr)
	if err := greet(stream, hello{lane: l.lane, from: config.Addr}); err != nil {
		return err
	}
	if l.down {
		l.down = false
		config.Log.Info("link is up", "peer", l.addr)
	}

	// The peer sends nothing more, so a read returns only when it is gone.
	go func() {
		_, err := io.ReadFull(stream, make([]byte, 1))
		fail(err)
	}()
	wrote := make(chan struct{}, 1)
	go func() { fail(awaitStall(ctx, conn, wrote)) }()

	if err := l.send(ctx, stream, first, wrote); err != nil {
		fail(err)
		return context.Cause(ctx)
	}
	return nil
}

// send writes next, if there is one, and then the queue as it fills.
func (l *link) send(ctx context.Context, conn net.Conn, next *peer.Envelope, wrote chan<- struct{}) error {
	idle := time.NewTicker(idleLimit)
	defer idle.Stop()
	var buf []byte
	for used := false; ; {
		if next != nil {
			buf = frame.Append(buf[:0], next.Encode)
			for len(buf) < writeBatchBytes && len(l.queue) > 0 {
				buf = frame.Append(buf, (<-l.queue).Encode)
			}
			signal(wrote)
			conn.SetWriteDeadline(time.Now().Add(writeTimeout))
			if _, err := conn.Write(buf); err != nil {
				return err
			}
			if cap(buf) > 16*writeBatchBytes {
				buf = nil // One huge envelope shouldn't pin its buffer for good.
			}
			next, used = nil, true
		}

		select {
		case next = <-l.queue:
		case <-idle.C:
			if !used {
				return errIdle
			}
			used = false
		case <-l.peers.closing:
			if len(l.queue) == 0 {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitStall returns errStalled when conn stops getting through. It sleeps while
// nothing is in flight.
func awaitStall(ctx context.Context, conn net.Conn, wrote <-chan struct{}) error {
	for {
		select {
		case <-wrote:
		case <-ctx.Done():
			return ctx.Err()
		}
		for inFlight, strikes := true, 0; inFlight; {
			time.Sleep(stallCheckInterval)
			var backingOff bool
			if inFlight, backingOff = sendState(conn); !backingOff {
				strikes = 0
			} else if strikes++; strikes == stallChecks {
				return errStalled
			}
		}
	}
}

// signal leaves a token in c, unless one is there.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
