package session

import (
	"container/list"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/exchange"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/protocol/watch"
)

const (
	noHello        = "the session has not begun with a Hello"
	tooManyWatches = api.TooManyWatches
	tooManyScans   = "the token has too many reads under way or unread on this node"
)

// A Conn carries a session's answers.
type Conn = watch.Conn

// A Session is one client's connection to this node.
type Session struct {
	set  *Set
	conn Conn
	// index is its place in Set.sessions, and inMarking that in the line for progress marks.
	index      int
	inMarking  *list.Element
	closed     bool
	traces     latency.Pending
	prefetched prefetch.Once
	// routed dates the routes that the client has, or is 0 before its Hello. It may have later writers.
	routed, toldOfWriters stamp
	// claimed is as far as the client has said that it has the routes, so that this node has not sent them.
	claimed stamp
	informing
	subscriptions subscriptions
	budget        Budget
	// token and tenant are 0 if the session has no token. See caller.go.
	token        access.TokenID
	tenant       access.Tenant
	lastProducer producerID
	credits      credit
	relaying     relaying
	exchanges    exchange.Link
	// forwarded is set if the client is another node's.
	forwarded bool
	// waiting has the reads that wait for room in the connection, oldest first.
	// listedAsCongested is set while the session is in Set.congested.
	waiting           []waitingRead
	listedAsCongested bool
	transfers         transfers
}

// Open starts a session.
func (set *Set) Open(conn Conn) *Session {
	s := &Session{set: set, conn: conn, index: len(set.sessions), budget: Budget{Watches: unlimited{}, Scans: unlimited{}}}
	s.subscriptions.byID = map[uint64]*list.Element{}
	set.marking.stops++
	s.inMarking = set.marking.line.PushBack(s)
	set.sessions = append(set.sessions, s)
	return s
}

// Close ends the session. Writes that it has sent may still be committed.
func (s *Session) Close() {
	if s.closed {
		return
	}
	s.closed = true
	s.exchanges.Leave()
	s.traces.Close()
	s.set.rationing.gate.Withdraw(&s.credits.want)
	if s.relaying.caller != nil {
		s.set.toRelay(s.relaying.caller.Close)
	}
	s.set.closing = append(s.set.closing, s)
	s.set.marking.dropStop()
	s.set.marking.line.Remove(s.inMarking)
	for len(s.waiting) > 0 {
		s.nextWaiting()
	}
	for len(s.transfers.queue) > 0 {
		s.dropTransfer()
	}
	sessions := s.set.sessions
	last := len(sessions) - 1
	sessions[s.index], sessions[last].index = sessions[last], s.index
	sessions[last], s.set.sessions = nil, sessions[:last]
}

// IsOpen reports whether an answer can still reach the client.
func (s *Session) IsOpen() bool { return !s.closed }

// Trace returns what times a request that has yet to be answered, or nil.
func (s *Session) Trace(id uint64) *latency.Trace { return s.traces.Find(id) }

// Send implements watch.Conn.
func (s *Session) Send(r *api.Response) {
	s.noteAnswer(max(r.Code, r.PartEnded)) // One of them is OK.
	s.Trace(r.Id).End(r.Code)
	// An answer with id 0 is shared among sessions, and a forwarded one has its target's history.
	if history := s.set.host.From.History; history != 0 && r.Id != 0 && r.History == 0 {
		r.History = history
	}
	s.noteSnapshot(r)
	if s.forwarded && (len(r.Entries) > 0 || r.More || r.Run != nil) {
		s.set.host.Bulk.NoteRelayed()
	}
	if s.exchanges.IsSpaced() {
		s.exchanges.Sending(r.Id, r.SizeVT())
	}
	switch conn, relayed := s.conn.(RelayedConn); {
	case s.closed:
	case relayed && s.isMark(r):
		conn.SendMark(r)
	default:
		s.conn.Send(r)
	}
}

// Backlogged implements watch.Conn. It also keeps older records from a token that is stale.
func (s *Session) Backlogged() bool { return s.conn.Backlogged() || s.TokenIsStale() }

// Congested implements watch.Conn.
func (s *Session) Congested() bool { return s.conn.Congested() }

// Fail answers a request with an error. If that is a subscription, it also ends it.
func (s *Session) Fail(r *api.Request, code api.Code, message string) {
	answer := &api.Response{Id: r.Id, Code: code, Message: message}
	if r.Subscribe != nil {
		s.failSubscription(r, answer)
	} else {
		s.Send(answer)
	}
}

// Handle takes a request, which the node may keep.
func (s *Session) Handle(r *api.Request) {
	relayed := r.To != "" && r.To != s.set.host.From.Addr
	if !relayed { // The relay holds its own answers.
		s.exchanges.Asked(r)
	}
	switch {
	case s.closed:
	case len(r.Write.GetIdempotencyKey()) > 0 && s.set.node.MayHaveOldInput():
		s.Fail(r, api.Code_RETRY, relay.TooOldToTell)
	case relayed:
		s.forward(r)
	default:
		s.serve(r)
	}
}

func (s *Session) serve(r *api.Request) {
	switch {
	case r.Hello != nil:
		s.hello(r)
	case r.Ping && r.Hedge && s.set.IsTooBusyForHedges():
		s.Fail(r, api.Code_BUSY, "")
	case r.Ping:
		revoked := s.set.auth.IsRevoked(access.TokenID(r.GetTokenSerial()))
		next, staleness := s.set.shards.Progress(r)
		s.rankBehind(r.Informants)
		if s.Send(&api.Response{Id: r.Id, Next: next, StalenessUs: staleness, CutOff: s.set.node.IsCutOff(), TokenRevoked: revoked}); s.quiet {
			if claimed := stampOf(r.RoutesVersion); claimed > s.routed {
				s.routed, s.claimed = claimed, claimed
			}
			s.UpdateRoutes()
		}
	case !r.IsFlowControl() && s.TokenIsStale():
		s.Fail(r, api.Code_RETRY, auth.TokensStale)
	case r.Admin != nil:
		s.set.node.Administer(s, r)
	case r.Cancel:
		s.cancel(r.Id)
	case len(r.Acks) > 0:
		s.acknowledge(r)
	case r.Credit > 0:
		s.credit(r.Id, int(r.Credit))
	case len(r.DropParts) > 0:
		s.dropParts(r.Id, r.DropParts)
	case s.routed == 0:
		s.Fail(r, api.Code_RETRY, noHello)
	case r.Want != nil:
		s.want(r)
	default:
		if len(r.Write.GetEvents()) > 0 {
			s.noteAppend(r.Write.Cost())
		}
		if err := operation.Check(r, s.set.host.Map); err != nil {
			s.Fail(r, api.Code_INVALID, err.Error())
			return
		}
		s.set.host.Latency.Begin(&s.traces, r, s.tenant)
		if r.Subscribe != nil {
			s.subscribe(r)
			return
		}
		s.set.shards.Serve(s, r)
	}
}

func (s *Session) hello(r *api.Request) {
	switch m := s.set.host.Map; {
	case r.Hello.Version != api.Version:
		s.Fail(r, api.Code_INVALID, fmt.Sprintf("the client speaks protocol version %d and this node %d: upgrade the older", r.Hello.Version, api.Version))
	case m == nil || s.set.store.Astray() != "":
		s.Fail(r, api.Code_RETRY, s.set.store.Problem())
	case r.Hello.Cluster != 0 && r.Hello.Cluster != m.Cluster:
		s.Fail(r, api.Code_INVALID, fmt.Sprintf("this node is in cluster %016x, not %016x: check the addresses", m.Cluster, r.Hello.Cluster))
	default:
		s.routed, s.claimed, s.quiet = s.set.routes.now, stampOf(r.RoutesVersion), r.RoutesVersion != 0
		s.Send(&api.Response{Id: r.Id, Writer: s.set.host.From.Addr, Routes: s.set.routes.message(update{after: stampOf(r.RoutesVersion)}).Response().Routes})
		if r.Hello.Spaced {
			s.joinExchanges()
		}
	}
}
