// Package session is a node's side of its clients' connections: all that is kept for one client, whatever the shard.
//
// A request enters at session.go, is validated by package operation, and goes on to Shards, or to Node if it is an operator's.
// One that names another node goes to the relay instead (forwarding.go), and is served there (relayed.go). A session also has:
//
//   - its token, and its producers' ids (caller.go), and its budget of memory (budget.go);
//   - the routes that its client lacks (routes.go), and when it hears of them (push.go), or of a silent writer (alarm.go);
//   - its credit for appends, under overload (rationing.go), and the spacing of its packets (spacing.go);
//   - its subscriptions and their progress marks (subscriptions.go, bundles.go, groups.go, standby.go);
//   - large answers that wait for room in its connection (congestion.go), and go in pages (transfers.go).
//
// The driver calls Handle and Close on a Session, and whoever serves a request calls Send or Fail.
// The node's turn calls the Set. This package knows nothing of a shard's log or state.
package session

import (
	"cmp"
	"container/list"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/dispatch"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/exchange"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// Shards serves the requests that are about a shard. Its answers go straight to the Session.
type Shards interface {
	// Serve takes a request that has passed operation.Check.
	Serve(s *Session, r *api.Request)
	// PrefetchWrite prepares for Serve of a producer's append. The shard may not exist.
	PrefetchWrite(q *prefetch.Queue, shard uint32, producer uint64)
	// PrefetchRenewal is the same for a renewal.
	PrefetchRenewal(q *prefetch.Queue, shard uint32, incarnation uint64)
	// Progress returns how far the node has applied the shard that a ping is about, and how stale that is, or zeros.
	Progress(ping *api.Request) (next, stalenessUs uint64)
	// MayStandBy reports whether this node may be the next writer of a standby's shard. It then calls EndStandbys when it is, or can't be.
	MayStandBy(r *api.Request) bool
	// TakeOver begins a standby of which MayTakeOver has just been true.
	MayTakeOver(b *Standby) bool
	TakeOver(b *Standby, conn watch.Conn) *watch.Subscription
}

// A Node is the rest of what sessions need of the node that they are on.
type Node interface {
	// Administer answers an operator's request. The node may have no map yet.
	Administer(s *Session, r *api.Request)
	// IsCutOff reports whether another node may be able to serve more than this one.
	IsCutOff() bool
	// MayHaveOldInput reports whether a request may have lain in a socket while the node was frozen for long.
	MayHaveOldInput() bool
}

// Config is what a Set is made from.
type Config struct {
	Node     Node
	Host     *host.Host
	Detector *detector.Detector
	Store    *epochstore.Store
	Auth     *auth.Authority
	Watches  *watch.Watches
	Groups   *dispatch.Groups
	// ToRelay has a call made in the Relay after this turn. ToNode is for the relay, and has one made in a later turn.
	Relay           *relay.Relay
	ToRelay, ToNode func(func())
	// PageRecords is as in node.Tuning.
	PageRecords int
	// WriteLag, Budget and Forwarded are as in node.World.
	WriteLag  func() time.Duration
	Budget    func(tenant access.Tenant, evict func()) Budget
	Forwarded func() (asked func(*api.Request), answered func(*api.Response))
}

// A Set is all of one node's sessions, and what they share.
type Set struct {
	// These are from the Config.
	node            Node
	host            *host.Host
	detector        *detector.Detector
	store           *epochstore.Store
	auth            *auth.Authority
	relay           *relay.Relay
	toRelay, toNode func(func())
	watches         *watch.Watches
	groups          *dispatch.Groups
	pageRecords     int
	budgetOf        func(tenant access.Tenant, evict func()) Budget
	onForwarded     func() (func(*api.Request), func(*api.Response))

	shards Shards

	sessions []*Session
	// closing has the sessions that are closed, until their subscriptions have been cancelled.
	closing []*Session
	// byTurns has the sessions whose relayed answers go by the turns.
	byTurns []*byTurns
	// startingBundles has those with parts that have yet to go to their shards.
	startingBundles []*bundle
	standbys        standbys
	marking         marking
	routes          routes
	pushes          pushes
	rationing       rationing
	spacing         exchange.Spacing
	loggedSpacing   bool
	exchanges       exchange.Schedule
	appending       appending
	// tickedAt is the time of the node's last tick, which spares each append a reading of the clock.
	tickedAt time.Duration

	// congested has the sessions with waiting reads, which are next looked at at congestionCheckAt.
	congested         []*Session
	congestionCheckAt time.Duration
	// waitingReads has how much each tenant has used of maxWaitingReadBytes.
	waitingReads fairshare.Account
	// snapshotBytes has what each tenant has been sent in this turn.
	snapshotBytes map[access.Tenant]int
}

// NewSet returns a Set without sessions. Call Attach before the first is opened.
func NewSet(c Config) *Set {
	return &Set{
		node: c.Node, host: c.Host, detector: c.Detector, store: c.Store, auth: c.Auth,
		relay: c.Relay, toRelay: c.ToRelay, toNode: c.ToNode, watches: c.Watches, groups: c.Groups,
		pageRecords: c.PageRecords, budgetOf: c.Budget, onForwarded: c.Forwarded,
		rationing: rationing{writeLag: c.WriteLag}, snapshotBytes: map[access.Tenant]int{},
		standbys: standbys{byShard: map[uint32]*list.List{}},
	}
}

// Attach says who serves the sessions' requests.
func (set *Set) Attach(shards Shards) { set.shards = shards }

// Shards returns what was attached to the session's Set. A pending write thus needs only its session to find its shard.
func (s *Session) Shards() Shards { return s.set.shards }

// Len returns how many sessions are open.
func (set *Set) Len() int { return len(set.sessions) }

// NoteTick follows each of the node's ticks.
func (set *Set) NoteTick(now time.Duration) { set.tickedAt = now }

// Continue does one turn's share of the work that is too long for a turn, or has waited for a connection.
func (set *Set) Continue(now time.Duration) {
	set.cancelAbandoned()
	set.startParts()
	set.continueStandbys(now)
	set.answerWaitingReads(now)
}

// EndTurn renews what each turn may send. It returns when Continue has more to do, or 0.
func (set *Set) EndTurn(now time.Duration) (next time.Duration) {
	clear(set.snapshotBytes)
	next = set.standbysDueAt(now)
	if len(set.startingBundles) > 0 {
		next = now + timing.CatchUpStep
	}
	if len(set.congested) > 0 {
		check := now + timing.CongestionCheck
		next = min(check, cmp.Or(next, check))
	}
	return next
}
