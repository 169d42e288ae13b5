package server

import (
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/relay"
)

// A relayLoop runs the node's relay on the threads that serve clients' connections, one at a time. So a request is
// passed on in the round that reads it, and so is its answer. A relay that falls behind holds up the reading, and
// shows in the poller's lag. Turns never wait for it: they only post calls.
type relayLoop struct {
	// wake sees to it that flush comes soon.
	wake func()

	postMu sync.Mutex // guards posted
	posted []func()

	mu sync.Mutex // is held while the relay runs, and guards the rest
	// relay is nil until the node exists, and once it has stopped.
	relay *relay.Relay
	// taken is room for posted.
	taken []func()
}

// A relayed request is on its way from a connection to the relay. append takes the place of request, if that is nil.
type relayed struct {
	caller  *relay.Caller
	request *api.Request
	append  relay.Append
}

// use sets the relay. After nil, nothing more is sent.
func (l *relayLoop) use(r *relay.Relay) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.relay = r
}

// postAll implements node.RelayWorld.ToRelay. Any goroutine may call it.
func (l *relayLoop) postAll(calls []func(), urgent bool) {
	l.postMu.Lock()
	l.posted = append(l.posted, calls...)
	l.postMu.Unlock()
	if urgent {
		l.wake()
	}
}

func (l *relayLoop) post(call func(), urgent bool) { l.postAll([]func(){call}, urgent) }

// runPosted needs l.mu.
func (l *relayLoop) runPosted() {
	l.postMu.Lock()
	l.taken, l.posted = l.posted, l.taken[:0]
	l.postMu.Unlock()
	for i := 0; i < len(l.taken) && l.relay != nil; i++ {
		l.taken[i]()
	}
	clear(l.taken)
}

// forward takes what a thread has read from one set of connections.
func (l *relayLoop) forward(requests []relayed) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.runPosted()
	for i := range requests {
		switch r := &requests[i]; {
		case l.relay == nil:
		case r.request != nil:
			r.caller.Forward(r.request, nil)
		default:
			r.caller.ForwardAppend(r.append)
		}
	}
}

// receive takes the answers out of an envelope, and reports whether it may have more for the node.
func (l *relayLoop) receive(lane peer.Lane, e *peer.Envelope) (more bool) {
	from, answers, ownLane := e.From, e.TakeAnswers(), lane >= peer.ForwardedRenewals
	if len(answers) > 0 {
		l.post(func() { l.relay.Receive(from, answers) }, !ownLane) // The thread that reads such a lane flushes next.
	}
	return !ownLane || len(e.Batches) > 0
}

// flush is poller.Config.Relay.
func (l *relayLoop) flush() (next time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.runPosted(); l.relay != nil {
		next = l.relay.Flush()
	}
	if next == 0 {
		return time.Hour
	}
	return next - now()
}

// SendRelayed implements relay.Client.
func (s *session) SendRelayed(a *relay.Answer) {
	if !s.relays.Load() {
		s.relays.Store(true)
	}
	if !s.pass.Revoked() {
		s.SendNow(a, a.Size())
	}
}

// SendMark implements node.RelayedConn.
func (s *session) SendMark(r *api.Response) {
	if !s.pass.Revoked() {
		s.Conn.Send(&mark{s, r, s.loop.turnBegan}, r.SizeVT())
	}
}

// A mark is a poller.Message whose staleness is as of some time after madeAfter.
type mark struct {
	session   *session
	response  *api.Response
	madeAfter time.Duration
}

func (m *mark) Encode(dst []byte) []byte {
	if dst = frame.Marshal(dst, m.response); m.session.relays.Load() {
		dst = flat.SetStaleness(dst, relay.Aged(m.response.StalenessUs, now()-m.madeAfter))
	}
	return dst
}
