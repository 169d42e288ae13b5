// Package dispatch hands the events of consumer groups to their members.
//
//	the group's own shard          each shard that has its streams
//	definition, members' leases -> writer: a dispatcher -> runs -> members
//	        (follow.go)               ^ progress (package groups)  <- acknowledgements
//
// A node follows the definition and the members of each group that it has to do with (group.go). A member
// has one Seat at each node (seat.go). For each shard that the node writes (shard.go), a dispatcher reads the
// group's events (dispatcher.go), gives each stream to its owner (stream.go, owner.go), and saves what has
// been acknowledged (save.go). So a new writer finds the members already connected.
//
// A stream that waits at a member without a free slot is lent to one that has (balance.go, loans.go).
//
// A stream that is held up is only two offsets. Its events are read again from the log when it can go on (backlog.go).
package dispatch

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// streamsPerTurn bounds the work of one turn.
	streamsPerTurn = 2048
	// maxCachedBytes bounds the events that wait in memory, for all of a node's groups.
	maxCachedBytes = 64 << 20
	// maxUnknownGroups bounds those that have been asked for, and are not known to exist. Tenants share it.
	maxUnknownGroups = 1024
)

// TooManyUnknownGroups is the message of a request that is refused for maxUnknownGroups.
const TooManyUnknownGroups = "the node is looking for too many groups"

// World is what the package needs of its node.
type World struct {
	Now func() time.Duration
	// TimeOfDay is by the clocks that give events their times.
	TimeOfDay func() time.Time
	Count     func(coverage.Branch)
	// Version returns the cluster's.
	Version func() api.ClusterVersion
	// Bulk paces the reads of backlogs.
	Bulk *flow.Budget
	// Latency, if set, times the deliveries.
	Latency *latency.Meter
	// Window is api.GroupWindow, except in tests.
	Window int
	// Subscribe starts a subscription, from now, at the writer of the filter's shard. It may answer before it returns.
	Subscribe func(filter *api.Filter, credit int, answer func(*api.Response)) Subscription
}

// A Subscription is the node's own, to any shard.
type Subscription interface {
	Credit(bytes int)
	Cancel()
	// Misplaced reports whether the shard has another writer by now.
	Misplaced() bool
}

// Groups is all that one node does for consumer groups. While there are none, it does nothing.
type Groups struct {
	World
	byName map[string]*group
	all    []*group
	// leading has the shards that the node writes.
	leading []*Shard
	// unknown charges those without a definition to the tenants that have asked for them.
	unknown fairshare.Account

	// flushedAt is the time of the last Flush, which spares each event a look at the clock.
	flushedAt time.Duration
	// These have work for the next Flush.
	news  []*follower
	begun []*group
	fed   []*dispatcher
	ready []*stream
	// unbalanced may have both a waiting stream and a member with room. hurried have streams that wait for a record.
	unbalanced []*group
	hurried    []*dispatcher
	// loaded counts the saved backlogs that this turn has taken up, and unloaded has the groups that wait for the next.
	loaded   int
	unloaded []*group
	// tally is nil unless one is under way. untallied has the dispatchers that may have streams for the next.
	tally     *tally
	untallied []*dispatcher

	// blocked has the seats whose connections have no room, which are next looked at at unblockAt.
	blocked   []*Seat
	unblockAt time.Duration

	cachedBytes int
	lastRun     uint64
	lastTicket  uint64
	// idleStreams and busyStreams are the sums of the groups'.
	idleStreams int
	busyStreams fairshare.Account
}

// New returns a node's groups.
func New(w World) *Groups { return &Groups{World: w, byName: map[string]*group{}} }

// group begins to follow a group, unless the node does already.
func (gs *Groups) group(name string) *group {
	g := gs.byName[name]
	if g == nil {
		g = newGroup(gs, name)
		gs.byName[name], gs.all = g, append(gs.all, g)
	}
	g.usedAt = gs.Now()
	return g
}

// groupFor is group for a caller, who may name any. It returns nil if its tenant has too many of those.
func (gs *Groups) groupFor(tenant access.Tenant, name string) *group {
	if gs.byName[name] == nil && !gs.unknown.Take(tenant, 1, maxUnknownGroups) {
		return nil
	}
	g := gs.group(name)
	g.askedBy = tenant
	return g
}

// Follow must come before a look-up of a group's lag. It reports whether the tenant has room to have the node look for the group.
func (gs *Groups) Follow(tenant access.Tenant, name string) bool {
	return gs.groupFor(tenant, name) != nil
}

// Sweep runs the slow timers, other than those of the shards.
func (gs *Groups) Sweep(now time.Duration) {
	gs.sweepTally()
	gs.unknown = fairshare.Account{}
	gs.all = slices.DeleteFunc(gs.all, func(g *group) bool {
		if g.sweep(now); now-g.usedAt >= timing.UnusedGroup {
			g.close()
			delete(gs.byName, g.name)
			return true
		}
		if g.definition.GetGeneration() == 0 {
			// Deletions can take a tenant beyond its share. It then adds no more, and the excess costs the others nothing.
			gs.unknown.Take(g.askedBy, 1, maxUnknownGroups)
		}
		return false
	})
}

// MapChanged moves the subscriptions whose shards have new writers.
func (gs *Groups) MapChanged() {
	for _, g := range gs.all {
		g.definitions.checkPlace()
		g.registry.checkPlace()
	}
}

// Flush acts on all that has happened in a turn. It returns when it has more to do, or 0.
func (gs *Groups) Flush(now time.Duration) (next time.Duration) {
	gs.flushedAt = now
	for len(gs.news) > 0 {
		shift(&gs.news).digest()
	}
	for gs.begun = slices.Compact(gs.begun); len(gs.begun) > 0; {
		shift(&gs.begun).startDispatchers()
	}
	for len(gs.unloaded) > 0 && gs.loaded < streamsPerTurn {
		if g := shift(&gs.unloaded); gs.byName[g.name] == g {
			g.startDispatchers()
		}
	}
	gs.loaded = 0
	for len(gs.fed) > 0 {
		shift(&gs.fed).digest()
	}
	if len(gs.blocked) > 0 && now >= gs.unblockAt {
		gs.blocked, gs.unblockAt = slices.DeleteFunc(gs.blocked, (*Seat).unblock), now+timing.CongestionCheck
	}
	for visits := 0; visits < streamsPerTurn; visits++ {
		if len(gs.ready) > 0 {
			shift(&gs.ready).visit()
		} else if len(gs.unbalanced) > 0 {
			shift(&gs.unbalanced).balance()
		} else {
			break
		}
	}
	for len(gs.hurried) > 0 {
		shift(&gs.hurried).saveNow()
	}
	if len(gs.news)+len(gs.fed)+len(gs.ready)+len(gs.unloaded)+len(gs.unbalanced) > 0 {
		return now + timing.CatchUpStep
	}
	if len(gs.blocked) > 0 {
		return gs.unblockAt
	}
	return 0
}

// shift removes the first of a queue. One that is emptied keeps its last slot, and so seldom allocates.
func shift[T any](queue *[]*T) *T {
	q := *queue
	first := q[0]
	if q[0], *queue = nil, q[1:]; len(q) == 1 {
		*queue = q[:0]
	}
	return first
}
