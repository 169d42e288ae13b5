package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
)

// A local session has these bounds on answers that its client has yet to take. That never
// waits for a caller, so they are reached only when the node is short of CPU.
const (
	localBackloggedBytes = 1 << 20
	localCongestedBytes  = 4 << 20
)

var errNoRoomForWatches = errors.New("the node needs the room of its watches for another caller")

// A localSession is a session whose client is the node's own gateway, working for one token.
// It has that token's rights and budgets, as one on a socket would.
type localSession struct {
	loop *eventLoop
	pass *guard.Pass
	life context.Context
	end  context.CancelCauseFunc
	// open is used only in the node's turns, and is nil until the first request.
	open *node.Session

	// ready holds a token if outbox may have answers, and unread is their size.
	ready  chan struct{}
	unread atomic.Int64
	// taken is what Receive last returned.
	taken []*api.Response

	mu     sync.Mutex // guards outbox
	outbox []*api.Response
}

// dialLocal begins a session for the holder of a pass.
func (l *eventLoop) dialLocal(pass *guard.Pass) clientcore.LocalConn {
	s := &localSession{loop: l, pass: pass, ready: make(chan struct{}, 1)}
	s.life, s.end = context.WithCancelCause(context.Background())
	return s
}

// Send implements clientcore.LocalConn.
func (s *localSession) Send(r *api.Request) {
	denial := s.pass.Request(r)
	in := input{call: func() { s.handle(r) }, request: r, payer: payerOf(s.pass)}
	switch {
	case s.life.Err() != nil:
	case denial != nil:
		s.answer(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: denial.Error()})
	case s.loop.inbox.offer(classOf(r), in, weightOf(r, r.SizeVT())):
		s.loop.inbox.wake() // No round has read it, so no turn follows by itself.
	case r.IsFlowControl():
		s.end(errFlooding) // These have no answer, so they can't be refused.
	default:
		s.answer(&api.Response{Id: r.Id, Code: api.Code_BUSY, Message: "the node has too many requests"})
	}
}

func (s *localSession) handle(r *api.Request) {
	if s.life.Err() != nil {
		return
	}
	if s.open == nil {
		conn := localAnswers{s}
		s.open = s.loop.node.Open(conn)
		s.open.SetToken(s.pass.Serial, s.pass.Tenant)
		s.open.SetBudget(budgetIn(s.pass.Account, func() { s.end(errNoRoomForWatches) }))
		s.open.PushRoutesAtOnce()
	}
	s.open.Handle(r)
}

func (s *localSession) answer(r *api.Response) {
	if s.pass.Revoked() || s.life.Err() != nil { // The client is closed a moment after a revocation.
		return
	}
	size := int64(r.SizeVT())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outbox = append(s.outbox, r)
	s.unread.Add(size)
	if len(s.outbox) == 1 {
		signal(s.ready)
	}
}

// Receive implements clientcore.LocalConn.
func (s *localSession) Receive() ([]*api.Response, error) {
	clear(s.taken)
	select {
	case <-s.ready:
	case <-s.life.Done():
		return nil, context.Cause(s.life)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken, s.outbox = s.outbox, s.taken[:0]
	s.unread.Store(0)
	return s.taken, nil
}

// Close implements clientcore.LocalConn.
func (s *localSession) Close() {
	s.end(nil)
	s.loop.inbox.post(func() {
		if s.open != nil {
			s.open.Close()
		}
	})
}

// localAnswers is the node.Conn of a local session.
type localAnswers struct{ session *localSession }

func (a localAnswers) Send(r *api.Response) { a.session.answer(r) }
func (a localAnswers) Backlogged() bool     { return a.session.unread.Load() > localBackloggedBytes }
func (a localAnswers) Congested() bool      { return a.session.unread.Load() > localCongestedBytes }
