// Package clientcore makes every decision of a Tideline client: which node to ask,
// when to ask again, what a failure means, when to renew a lease, where to resume
// a watch and when to give up on a connection.
//
// A Session is a state machine with no goroutines, sockets or clocks. Responses,
// broken connections and ticks go in; dials, requests and callbacks come out
// through its World. Package client drives it with real connections, and the
// simulator drives the same code with hostile ones.
//
// Four kinds of work wait on a shard: writes (write.go), which keep their order,
// and may be numbered by a caller (producer.go); calls (call.go), which have one
// answer and can simply be repeated; leases (lease.go), which are a series of
// renewals (renewal.go); and subscriptions (subscription.go).
// Each has one attempt in flight, and perhaps a hedge at the shard's successor (hedge.go). Work never waits for a
// timeout to learn that its attempt is dead: a new route (routes.go), a lost
// link (link.go) or a better way (detour.go) takes the attempt back, and the work
// sends another.
//
// A Session is not safe for concurrent use. Callbacks run inside Receive, Broken,
// Tick, Close and the methods that cancel work, never inside the method that
// starts the work, and they may call back into the session.
package clientcore

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// LinkID names one connection to a node. IDs are never reused.
type LinkID uint64

// World is what a session needs from its driver. None of these functions may
// block or call back into the session.
type World struct {
	// Now reads a monotonic clock.
	Now  func() time.Duration
	Rand *rand.Rand
	// Log is told of changes to links and detours.
	Log *slog.Logger
	// Dial starts to connect to addr. Requests follow at once, and wait until the connection is made.
	Dial func(id LinkID, addr string)
	// Send sends an immutable request. Requests keep their order, except that
	// others may overtake writes.
	Send func(id LinkID, r *api.Request)
	// Hold, if set, says whether a link is to keep back what it is sent. When that ends, all of it should leave in one packet. See gate.go.
	Hold func(id LinkID, hold bool)
	// DelayAcks, if set, says whether TCP's acknowledgements on a link should wait for a request to carry them.
	DelayAcks func(id LinkID, delay bool)
	// Close is called once for each Dial. Later inputs for the link are ignored.
	Close func(id LinkID)
	// LastByte, if set, says when the link last received any bytes, so that a
	// large response on a slow link is not taken for silence.
	LastByte func(id LinkID) time.Duration
	// Resending, if set, says whether the network is losing what is sent on a
	// link. It is asked only of a link that has been answered.
	Resending func(id LinkID) bool
	// LookUpTrouble, if set, says why addr's name has no address to dial, or returns nil if it has one.
	LookUpTrouble func(addr string) error
}

// Config says which cluster to talk to.
type Config struct {
	// Seeds are addresses of nodes. The rest are learned from them.
	Seeds []string
	// OnlySeeds has the session dial no other node. The seeds forward its work.
	OnlySeeds bool
	// LeavesFirstNode is for one seed whose first connections all reach the same few nodes. Work
	// moves to the second link as soon as that is up. See twin.go.
	LeavesFirstNode bool
	// Cluster is the id of the cluster to expect, or 0 for the first one met.
	Cluster uint64
	// Token goes in each Hello.
	Token string
	// BoundStalledWork is for a node's own gateway, whose callers share one session with that node. See stall.go.
	//
	// It keeps a dead shard's calls from crowding out the others. It is off because it fails calls
	// that could have waited: set it only where callers share a session. Its gain alone wasn't
	// measured (journal/gateway.md).
	BoundStalledWork bool
}

// A Result is how a write or a call ended.
type Result struct {
	Shard uint32
	// Response is the answer that ended it, or nil if none did.
	Response *api.Response
	// Sent is when the answered attempt was sent. For a write it is the first
	// attempt, since any of them may be the one that took effect.
	Sent time.Duration
	// Err is nil or an *Error.
	Err error
}

// An Op is a write or a call in progress.
type Op interface {
	// Cancel ends the operation with an error, unless it has already ended.
	Cancel(cause error)
}

// A Session is one client's dealings with a cluster. All work but Admin needs
// the number of shards, so it must not be started until Shards is positive.
type Session struct {
	world    World
	producer uint64
	token    string
	timers   timers
	closed   bool

	cluster       uint64
	histories     []*api.History // as in api.Routes
	version       uint64         // of the list of members
	maxEventBytes int
	knowsHeaders  bool
	knowsStandbys bool
	shards        []shard
	active        []*shard // those that have work, and some that had
	writes        uint64   // how many it has been given
	survey        survey
	usualWait     time.Duration // of its writes, of late
	replicaSets   replicaSets
	watchesMove   timer

	seeds        []*node
	onlySeeds    bool
	side         side
	twins        twins
	members      []*node
	nodes        []*node // every node ever named, in a fixed order
	rotation     int     // where the search for another node to dial goes on
	widened      time.Duration
	retriedAt    time.Duration // when a link was last replaced because all were silent
	timedOutAt   time.Duration // when work last ran out of time
	lastAnswered answered
	trouble      error // why the last link failed
	denial       error // why the cluster last turned the session away

	// links is only looked up, never walked: its order is not repeatable.
	links    map[LinkID]*link
	lastLink LinkID
	attempts attempts
	// exchanges have links of their own, which are not in links.
	exchanges []*exchange
	// overdue has the leases that remember a renewal, by its id. See overdue.go.
	overdue map[uint64]*Lease
	vigil   vigil
	hedges  hedgeBudget

	admin        roster[task]
	leases       roster[*Lease]
	groupMembers roster[*Member]
	sweep        timer // armed while there are subscriptions
	standbysLeft int   // how many more the sweep may place
	stalls       stalls

	longestTTL time.Duration // of the leases since there were last none
	leasePhase uint64        // when in an interval the first batch of leases renews; see lease.go
}

// New returns a session, which starts to dial the seeds.
func New(config Config, world World) *Session {
	s := &Session{
		world:     world,
		producer:  world.Rand.Uint64() | 1,
		cluster:   config.Cluster,
		token:     config.Token,
		onlySeeds: config.OnlySeeds,
		rotation:  world.Rand.IntN(1 << 16),
		links:     make(map[LinkID]*link),
		overdue:   make(map[uint64]*Lease),
	}
	s.twins.leavesFirst = config.LeavesFirstNode
	s.leasePhase = s.producer // It is random, and differs from client to client.
	s.vigil = vigil{patience: firstPatience, checkAt: Never}
	s.hedges = hedgeBudget{left: leastHedgeBudget, toppedUpAt: world.Now()}
	s.hedges.askAgain.fire = s.hedgeAll
	s.side.init(s, "")
	s.side.owedSince, s.side.turns, s.timedOutAt = Never, s.rotation, -retryAllSilent
	s.sweep.fire, s.watchesMove.fire = s.sweepSubscriptions, s.moveWatches
	s.stalls.bounded, s.stalls.check.fire = config.BoundStalledWork, s.checkStalls
	for _, addr := range config.Seeds {
		s.seeds = append(s.seeds, s.node(addr))
	}
	s.keepSpares()
	return s
}

// Receive takes a response that arrived on a link. It does not modify it.
func (s *Session) Receive(id LinkID, r *api.Response) {
	if s.receiveExchange(id, r) {
		return
	}
	if r.History != 0 && r.History != s.History() && s.links[id].joined() {
		s.fail(s.links[id], s.otherHistory(r.History)) // The next Hello decides whether to follow the node.
		return
	}
	a := s.attempts.find(r.Id)
	if a != nil && a.link.id == id && a.link.state != closed {
		s.receiveAnswer(a, r)
		return
	}
	l := s.links[id]
	if l == nil {
		return
	}
	l.heard(s.world.Now())
	switch {
	case r.Id == 0 && r.Routes != nil:
		if err := s.checkRoutes(r.Routes); err != nil {
			s.fail(l, err)
			return
		}
		s.mergeRoutes(r.Routes)
	case r.Id == 0 && r.Code == api.Code_DENIED && s.shards != nil:
		s.fail(l, answerError(r)) // It has not read the Hello, so it may be another cluster's.
	case r.Id == 0 && r.Code == api.Code_DENIED:
		s.deny(l, answerError(r))
	case r.SpacingUs != nil:
		l.setSpacing(time.Duration(*r.SpacingUs) * time.Microsecond)
	case r.RationedBy != "":
		s.onRationed(r.RationedBy)
	case r.Silent != "":
		s.onSilent(r.Silent)
	case r.Arriving:
		l.arrivingAt = s.world.Now()
	default:
		s.receiveOverdue(r)
	}
}

func (s *Session) receiveAnswer(a *attempt, r *api.Response) {
	l, n := a.link, a.node
	// The server may give these outside the node's turns, so they can overtake its answers.
	if r.Code != api.Code_BUSY && r.Code != api.Code_DENIED {
		l.proven = max(l.proven, a.sent)
	}
	now := s.world.Now()
	if a.awaited {
		s.lastAnswered = answered{sent: a.sent, took: now - a.sent}
		l.noteAnswer()
	}
	if r.Code != api.Code_UNREACHABLE { // That is a forwarder's word.
		n.heard(now, a.awaited)
	}
	l.heard(now)
	if a.link == nil || a.id != r.Id {
		return // Hearing has moved the work to a better way.
	}
	if r.Code == api.Code_UNREACHABLE {
		n.forwarderLost(l)
	}
	if r.Code == api.Code_BUSY {
		s.hedges.welcomeUntil = 0
	}
	if r.More {
		s.takePage(a, r)
		return
	}
	if a.pages != nil {
		r.Snapshot = a.pages.Complete(r)
	}
	a.settle()
	a.owner.onAnswer(r)
	n.serveLine()
}

// Close ends all work with ErrClosed and closes every link. No work may be
// started afterwards, nor by the callbacks that it runs.
func (s *Session) Close() {
	s.closed = true
	s.endWork(ErrClosed)
	for _, n := range append(slices.Clone(s.nodes), &s.side.node) {
		n.dropRival()
		if n.link != nil {
			s.hangUp(n.link, ErrClosed)
		}
		s.timers.stop(&n.rest)
		s.timers.stop(&n.search)
		s.timers.stop(&n.pause)
	}
	for len(s.exchanges) > 0 {
		s.exchanges[0].forget()
	}
	s.timers.stop(&s.sweep)
	s.timers.stop(&s.stalls.check)
	s.timers.stop(&s.watchesMove)
	s.timers.stop(&s.hedges.askAgain)
	s.release(&s.hedges.inquiry.attempt)
	s.vigil.checkAt = Never
}

func (s *Session) endWork(cause error) {
	for _, l := range slices.Clone(s.leases.items) {
		l.end(cause)
	}
	for i := range s.shards {
		sh := &s.shards[i]
		for _, q := range append(slices.Clone(sh.guests.items), sh.writes, sh.patient) {
			for q != nil && q.head != nil {
				q.head.Cancel(cause)
			}
		}
	}
	for _, t := range s.allTasks() {
		// A token that has revoked itself must learn which nodes deny it, so each speaks for itself.
		if c, ok := t.(*call); !ok || c.tokens == nil || s.closed {
			t.end(cause)
		}
	}
}

// jitter returns a random duration from d/2 up to d.
func (s *Session) jitter(d time.Duration) time.Duration {
	return d - time.Duration(s.world.Rand.Int64N(int64(d/2)+1))
}
