package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/internal/server/transport"
)

const (
	reassureEvery = 200 * time.Millisecond
	// An admin of the cluster may send maxAdminFields, to accept a loss in every shard.
	maxAdminFields = 16 * api.MaxShards
	// costlyBytes is the least that a request weighs in the inbox if its answer walks
	// every token or shard. A turn then takes only a few of them.
	costlyBytes = 64 << 10
	// helloBytes is the same for a Hello, whose answer has all the routes.
	helloBytes = 1 << 10
)

var errFlooding = errors.New("the client sends more than the node can queue")

// A session joins a client's connection to the node. It is the node.Conn of
// that connection, and its poller.Handler.
type session struct {
	*poller.Conn
	loop *eventLoop
	pass *guard.Pass
	// end closes the connection and gives back what it holds, without blocking.
	// Revoking its token does so too.
	end context.CancelFunc
	// open is used only in the node's turns, and is nil until the first request.
	open *node.Session
	// caller is nil until the node has accepted the Hello, and relays is set once the relay has answered.
	caller atomic.Pointer[relay.Caller]
	relays atomic.Bool
	// partial is charged for a request that has yet to arrive in full.
	partial *guard.Reservation
	// reassuredAt and receiving belong to the poller.
	reassuredAt time.Duration
	receiving   bool
}

// serveSession gives a connection to the poller, and so needs no goroutine afterwards.
func (l *eventLoop) serveSession(_ context.Context, conn *transport.Conn) {
	ctx, end := context.WithCancel(context.Background())
	pass := l.greet(conn, end)
	if pass == nil {
		end()
		return
	}
	s := &session{loop: l, pass: pass, end: end, partial: pass.NewWaitingReservation(guard.Requests, end)}
	options := poller.Options{MaxFrame: api.MaxRequestBytes, Renewals: true, Payer: payerOf(pass), Unread: guard.ConnUnder(conn).AddUnread}
	if err := l.poller.Adopt(conn, options, func(c *poller.Conn) poller.Handler { s.Conn = c; return s }); err != nil {
		l.log.Warn("can't take a client's connection", "error", err)
		end()
		return
	}
	conn.Keep()
	closeOnEnd(ctx, pass, func() {
		s.Close(context.Canceled)
		conn.Close()
		s.partial.Close()
	})
}

// Frame implements poller.Handler.
func (s *session) Frame(payload []byte) error {
	if s.receiving {
		s.receiving = false
		s.partial.Resize(0)
	}
	waiting := &s.loop.arrivals[s.Set()]
	r, isAppend, err := s.decode(&waiting.appends, payload)
	if err != nil {
		id := api.RequestID(payload)
		if id == 0 || !errors.Is(err, api.ErrTooManyFields) {
			return err
		}
		s.sendNow(&api.Response{Id: id, Code: api.Code_INVALID, Message: err.Error()})
		return nil
	}
	s.CountWay(r.To)
	switch denial := s.pass.Request(r); {
	case s.pass.Revoked():
		return access.ErrWrong
	case denial != nil:
		s.sendNow(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: denial.Error()})
	case relay.SkipsTurn(r, s.loop.addr) && s.caller.Load() != nil:
		out := relayed{caller: s.caller.Load(), request: r}
		if isAppend {
			out.request, out.append = nil, relay.NewAppend(r, waiting.appends.Copy(payload))
		}
		waiting.relayed = append(waiting.relayed, out)
	default:
		in := input{session: s, request: r, payer: payerOf(s.pass)}
		if isAppend {
			in.request, in.append = nil, waiting.appends.Copy(payload)
			if waiting.timed {
				in.readAt = now()
			}
		}
		waiting.list = append(waiting.list, arrival{in, classOf(r), weightOf(r, len(payload))})
	}
	return nil
}

// arrivals is padded, so that no two socket threads write to one cache line.
type arrivals struct {
	list    []arrival
	relayed []relayed
	appends flat.Decoder
	timed   bool // Each append gets its readAt.
	_       [64]byte
}

// offerArrivals is poller.Config.Read. A socket thread reads for many clients, so a
// request that finds its queue full is turned away instead of waited for.
func (l *eventLoop) offerArrivals(set int) {
	waiting := &l.arrivals[set]
	if len(waiting.relayed) > 0 {
		l.relay.forward(waiting.relayed)
		clear(waiting.relayed)
		waiting.relayed = waiting.relayed[:0]
	}
	if len(waiting.list) == 0 {
		return
	}
	refused := l.inbox.offerAll(waiting.list)
	for _, a := range refused {
		if a.request == nil {
			a.request = &api.Request{Id: api.RequestID(a.append.Encoded)}
		}
		if a.request.IsFlowControl() {
			a.session.Close(errFlooding) // These have no answer, so they can't be refused.
		} else {
			a.session.sendNow(&api.Response{Id: a.request.Id, Code: api.Code_BUSY, Message: "the node has too many requests"})
		}
	}
	clear(refused)
	waiting.list = refused[:0]
}

// decode counts a large request's fields first. It may run on the thread that
// also reads peers, so one slow frame could make them seem dead.
func (s *session) decode(decoder *flat.Decoder, payload []byte) (_ *api.Request, isAppend bool, _ error) {
	// An append that is also something else, such as a cancellation, goes to a queue that expects a whole request.
	if r := decoder.Decode(payload); r != nil && classOf(r) == appends && !r.IsFlowControl() {
		return r, true, nil
	}
	r := new(api.Request)
	if len(payload) > api.MaxRequestFields {
		limit := api.MaxRequestFields
		if s.pass.RunsCluster() {
			limit = maxAdminFields
		}
		if err := api.CheckFields(payload, r, limit); err != nil {
			return nil, false, err
		}
	}
	return r, false, r.UnmarshalVT(payload)
}

// weightOf returns what a request of size bytes counts for in the inbox.
func weightOf(r *api.Request, size int) int {
	size = api.HeldBytes(r, size)
	switch {
	case r.Tokens != nil || r.Admin != nil:
		return max(size, costlyBytes)
	case r.Hello != nil:
		return max(size, helloBytes)
	}
	if op := operation.Of(r); op != nil {
		return max(size, op.Cost)
	}
	return size
}

// classByPriority has the queue of each of an operation's priorities.
var classByPriority = [...]class{
	operation.Renewals: renewals, operation.Reads: reads, operation.Subscriptions: subscriptions,
	operation.Changes: changes, operation.Appends: appends,
}

// classOf lets a request overtake those that it doesn't depend on. One client's
// writes to a shard are kept in order by their sequences, and not by arrival.
func classOf(r *api.Request) class {
	switch op := operation.Of(r); {
	case r.Ping || r.Hello != nil:
		return renewals
	case r.Cancel:
		return subscriptions
	case op != nil:
		return classByPriority[op.Priority]
	case r.IsOrderedWithWrites():
		return appends
	}
	return reads
}

// Receiving implements poller.Handler. A large write on a slow network must not
// look like a silent node, or its client would start it again and again.
func (s *session) Receiving() {
	if s.receiving = true; !s.partial.Resize(s.Partial()) {
		s.Close(errFlooding)
		return
	}
	s.partial.Moved()
	if now()-s.reassuredAt > reassureEvery {
		s.reassuredAt = now()
		s.sendNow(&api.Response{})
	}
}

// Closed implements poller.Handler.
func (s *session) Closed(error) {
	s.end()
	s.loop.inbox.post(func() { s.opened().Close() })
}

// Send implements node.Conn.
func (s *session) Send(r *api.Response) {
	if !s.pass.Revoked() { // The connection is closed a moment later.
		s.Conn.Send((*response)(r), r.SizeVT())
	}
}

// SendFlat implements flat.Conn.
func (s *session) SendFlat(a flat.Answer, bytes int) {
	if !s.pass.Revoked() {
		s.Conn.Send(a, bytes)
	}
}

// sendNow answers from outside a turn.
func (s *session) sendNow(r *api.Response) { s.SendNow((*response)(r), r.SizeVT()) }

// response makes a poller.Message of an api.Response.
type response api.Response

func (r *response) Encode(dst []byte) []byte { return frame.Marshal(dst, (*api.Response)(r)) }

func (s *session) handle(r *api.Request) {
	switch {
	case r.To != "" && (r.Tokens != nil || r.Hello != nil):
		s.Send(&api.Response{Id: r.Id, Code: api.Code_INVALID, Message: "this request can't be forwarded"})
	case r.NoticeExchange != nil && s.pass.Serial == access.NoToken: // Any other caller's goes to greet.
		s.Send(&api.Response{Id: r.Id, NoticeExchange: s.loop.notary.answer(r.NoticeExchange, now())})
	case r.Tokens != nil:
		s.opened().UpdateRoutes() // By these a revocation tells whether the absent nodes could serve a shard.
		s.Send(s.manageTokens(r))
	case r.Hello != nil:
		s.opened().Handle(r)
		s.caller.Store(s.open.Caller())
	default:
		s.opened().Handle(r)
	}
}

func (s *session) opened() *node.Session {
	if s.open == nil {
		s.open = s.loop.node.Open(s)
		s.open.SetToken(s.pass.Serial, s.pass.Tenant)
		budget := budgetIn(s.pass.Account, s.end)
		budget.HasRoomForAnswer = s.pass.HasRoomForAnswer
		s.open.SetBudget(budget)
	}
	return s.open
}

// budgetIn returns a session's budget. See guard.Account.NewReservation for evict.
//
// Only a session on a socket also waits for its token's unread answers. Those of a forwarded
// or local one are charged further on, where a call may have reserved the room for them already.
func budgetIn(account *guard.Account, evict func()) node.Budget {
	return node.Budget{Watches: account.NewReservation(guard.Watches, evict), Scans: account.NewReservation(guard.Scans, evict)}
}

// forwardedBudget implements node.World.
func (l *eventLoop) forwardedBudget(tenant access.Tenant, evict func()) node.Budget {
	return budgetIn(l.guard.AccountOf(tenant), func() { l.inbox.post(evict) })
}
