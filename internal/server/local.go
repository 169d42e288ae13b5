package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/relay"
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

	// caller is nil until the node has accepted the Hello.
	caller atomic.Pointer[relay.Caller]

	// ready holds a token if outbox may have answers, and unread is their size.
	ready  chan struct{}
	unread atomic.Int64
	// taken is what Receive last returned, and spare is room for the next outbox.
	taken []*api.Response
	spare []localAnswer

	mu     sync.Mutex // guards outbox
	outbox []localAnswer
}

// A localAnswer has a response of the node's, or one of the relay's, which the client's goroutine decodes.
type localAnswer struct {
	response *api.Response
	relayed  *relay.Answer
	// markedAfter is a time that a progress mark was made after, or 0.
	markedAfter time.Duration
}

func (a *localAnswer) take() *api.Response {
	switch {
	case a.relayed != nil:
		return a.relayed.Response()
	case a.markedAfter != 0:
		a.response.StalenessUs = relay.Aged(a.response.StalenessUs, now()-a.markedAfter)
	}
	return a.response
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
	caller := s.caller.Load()
	switch {
	case s.life.Err() != nil:
	case denial != nil:
		s.answer(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: denial.Error()})
	case caller != nil && relay.SkipsTurn(r, s.loop.addr):
		s.loop.relay.post(func() { caller.Forward(r, nil) }, true)
	case s.loop.inbox.offer(classOf(r), input{call: func() { s.handle(r) }, request: r, payer: payerOf(s.pass)}, weightOf(r, r.SizeVT())):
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
	if s.open.Handle(r); r.Hello != nil {
		s.caller.Store(s.open.Caller())
	}
}

func (s *localSession) answer(r *api.Response) { s.queue(localAnswer{response: r}, r.SizeVT()) }

func (s *localSession) queue(a localAnswer, size int) {
	if s.pass.Revoked() || s.life.Err() != nil { // The client is closed a moment after a revocation.
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outbox = append(s.outbox, a)
	s.unread.Add(int64(size))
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
	s.spare, s.outbox = s.outbox, s.spare[:0]
	s.unread.Store(0)
	s.mu.Unlock()
	s.taken = s.taken[:0]
	for i := range s.spare {
		s.taken = append(s.taken, s.spare[i].take())
	}
	clear(s.spare)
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

// localAnswers is the node.RelayedConn of a local session.
type localAnswers struct{ session *localSession }

func (a localAnswers) Send(r *api.Response) { a.session.answer(r) }
func (a localAnswers) Backlogged() bool     { return a.session.unread.Load() > localBackloggedBytes }
func (a localAnswers) Congested() bool      { return a.session.unread.Load() > localCongestedBytes }

func (a localAnswers) SendRelayed(r *relay.Answer) {
	a.session.queue(localAnswer{relayed: r}, r.Size())
}

func (a localAnswers) SendMark(r *api.Response) {
	a.session.queue(localAnswer{response: r, markedAfter: a.session.loop.turnBegan}, r.SizeVT())
}
