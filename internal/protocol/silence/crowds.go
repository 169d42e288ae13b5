package silence

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Clients that lose their rack or their network look dead, except that they fall silent together.
// This file finds such crowds. Each tenant is judged by itself, since a
// token can make up any number of clients.
//
// Only a silence that is younger than its term can begin a hold. An older one is listed only
// because of a hold, which would otherwise feed itself.

const (
	// crowd is how many clients must be silent before the writer suspects the way to it instead.
	crowd = 10
	// crowdDeviations is by how many standard deviations they must exceed the usual number.
	// crowdMargin is added to that, since small counts stray further than their deviation says.
	crowdDeviations, crowdMargin = 5, 3
	// forgottenAfterTTLs is how many of its TTLs a silence in a crowd keeps that crowd held.
	forgottenAfterTTLs = 3
	// heldForTTLs is how long a lease may be silent and still share that hold. Later crowds would keep it
	// for ever. It is one more, since an outage's silences begin up to a TTL apart.
	heldForTTLs = forgottenAfterTTLs + 1
	// usualAfterTTLs is how long clients must go on falling silent for that to be the usual rate.
	// An outage silences all of its clients within one TTL.
	usualAfterTTLs = 2
)

// Crowds is what a node knows of the silent clients in all the shards that it writes. The zero value is ready to use.
type Crowds struct {
	tenants map[access.Tenant]*tenant
	// anyMissed is whether the last Weigh found a lease that had missed a renewal.
	anyMissed bool
	// allSilent is whether one has been held since because all of its tenant's clients were silent.
	allSilent bool
}

// AnyMissed reports whether some lease has missed a renewal, so that it matters who is in reach.
func (cs *Crowds) AnyMissed() bool { return cs.anyMissed }

// AllSilent reports whether, since the last Weigh, a lease was held because all of its tenant's clients were silent.
func (cs *Crowds) AllSilent() bool { return cs.allSilent }

// Holds reports whether a lease that has missed a renewal is held with a crowd.
func (cs *Crowds) Holds(t *Lease, now time.Duration) bool {
	n := cs.tenants[t.Client.Tenant]
	if n == nil {
		return false
	}
	if n.allSilent(t, now) {
		cs.allSilent = true
		return true
	}
	return t.InCrowd && n.phase(now) != noCrowd && !n.hasOutlasted(t, now)
}

// A phase is how far a tenant's crowd has got. It is judged by this node's census, by all the
// writers' together, and by what another writer says of its own, and the furthest of those counts.
type phase uint8

const (
	// noCrowd holds nothing, though a few stragglers of the last crowd may still be silent.
	noCrowd phase = iota
	// straggling means that no more are falling silent, but a crowd of those that did still are. They stay held.
	straggling
	// gathering means that far more clients than usual have just fallen silent. Each new silence joins them.
	gathering
)

// A tenant is what a node knows of the clients of one tenant.
type tenant struct {
	// usual is the mean number of clients that have just fallen silent.
	usual float64
	// memory is the time that it is a mean over. It goes by the TTLs that were last silent.
	memory time.Duration
	// surging is whether that number is a crowd, and surged is for how long it has been seen to be,
	// as a share of the memory at the time. A surge of long leases then adds little to one of short ones.
	surging bool
	surged  float64
	weighed time.Duration
	// Another node's word that it sees a crowd counts until toldUntil, and that it is fresh until toldFreshUntil.
	toldUntil, toldFreshUntil time.Duration
	reports                   map[shardmap.NodeID]report
	census
}

// A census counts a tenant's clients at one moment. Leases that were never renewed make no
// client count, since their holders may never have meant to renew them.
type census struct {
	// doubted is how many of the leases are in shards whose writer isn't hearing its holders.
	leases, doubted int
	// clients has the first few, up to a crowd, and heard is when any lease was last heard.
	clients []uint64
	heard   time.Duration
	// fresh is how many have been silent for under a term, and freshTTLs is the sum of those TTLs.
	fresh     int
	freshTTLs float64
	// stragglers is how many are still silent, of those that were when a crowd was found.
	stragglers int
	// longest is the longest TTL that is silent and not yet forgotten, and longestElsewhere is the same of the other writers.
	longest, longestElsewhere time.Duration
	// The rest is for reports.go: some of each kind by name, and whether all writers together have a crowd of them.
	namedFresh, namedStragglers []uint64
	freshInAll, stragglersInAll bool
	// stragglersElsewhere is whether another writer has any.
	stragglersElsewhere bool
}

func (n *tenant) phase(now time.Duration) phase {
	switch {
	case n.surging || n.freshInAll || now < n.toldFreshUntil:
		return gathering
	case n.stragglers >= crowd || n.stragglersInAll || now < n.toldUntil:
		return straggling
	}
	return noCrowd
}

// hasStragglers reports whether some of a crowd are still silent, though they may be too few to be held.
func (n *tenant) hasStragglers() bool { return n.stragglers > 0 || n.stragglersElsewhere }

// hasOutlasted reports whether a lease has been silent for too long to belong to any crowd that is still held.
func (n *tenant) hasOutlasted(t *Lease, now time.Duration) bool {
	return t.Age(now) >= heldForTTLs*max(t.TTL, n.longest, n.longestElsewhere)
}

// allSilent reports whether the tenant has many clients, and none was heard in the time
// that it takes a lease to miss a renewal. Those with a long TTL can show no more than that.
func (n *tenant) allSilent(t *Lease, now time.Duration) bool {
	return len(n.clients) == crowd && now-n.heard > t.TTL/2
}

func (cs *Crowds) tenant(id access.Tenant, now time.Duration) *tenant {
	n := cs.tenants[id]
	if n == nil {
		if cs.tenants == nil {
			cs.tenants = map[access.Tenant]*tenant{}
		}
		n = &tenant{weighed: now}
		cs.tenants[id] = n
	}
	return n
}

// Weigh looks for crowds in the shards that the node writes. Call it before their sweeps.
func (cs *Crowds) Weigh(shards []Shard, now time.Duration) {
	for _, n := range cs.tenants {
		n.census = census{clients: n.clients[:0]}
	}
	suspects, missed := cs.listClients(shards, now)
	cs.anyMissed, cs.allSilent = len(suspects) > 0, false
	if cs.anyMissed {
		cs.countSilent(shards, suspects, missed, now)
	}
	anyToJoin := false
	for id, n := range cs.tenants {
		n.learn(now)
		n.pool(now)
		anyToJoin = anyToJoin || n.phase(now) == gathering || n.hasStragglers()
		if n.leases == 0 && n.usual < 1 {
			delete(cs.tenants, id)
		}
	}
	if anyToJoin {
		cs.joinCrowds(shards, now)
	}
}

// eachLease also says whether the lease's writer is hearing its holders.
func eachLease(shards []Shard, visit func(t *Lease, hearing bool)) {
	for _, shard := range shards {
		hearing := shard.Hearing()
		shard.Silences(func(t *Lease) { visit(t, hearing) })
	}
}

// rejoined reports whether a lease that this writer has never heard is taken to be in a crowd.
func (t *Lease) rejoined() bool { return t.Basis == Guessed && t.InCrowd }

// A suspect is a client with a lease that has missed a renewal, or has rejoined a crowd.
type suspect struct {
	// heard is when any of its leases was last heard.
	heard time.Duration
	// These are set once the census has counted it so.
	fresh, straggler bool
}

// listClients begins each tenant's census, and returns the suspects. missed has the leases that
// make them so, if their writers are hearing.
func (cs *Crowds) listClients(shards []Shard, now time.Duration) (suspects map[Client]suspect, missed []*Lease) {
	suspects = map[Client]suspect{}
	var n *tenant
	var id access.Tenant
	eachLease(shards, func(t *Lease, hearing bool) {
		if n == nil || id != t.Client.Tenant {
			id, n = t.Client.Tenant, cs.tenant(t.Client.Tenant, now)
		}
		n.leases++
		if !hearing {
			n.doubted++
		}
		if t.Basis != Guessed {
			n.heard = max(n.heard, t.Heard)
		}
		if hearing && t.Basis != Registered && len(n.clients) < crowd && !slices.Contains(n.clients, t.Client.ID) {
			n.clients = append(n.clients, t.Client.ID)
		}
		if t.Missed(now) || t.rejoined() {
			suspects[t.Client] = suspect{}
			if hearing {
				missed = append(missed, t)
			}
		}
	})
	return suspects, missed
}

// countSilent completes the censuses. A client that has merely dropped one of its leases is not silent.
func (cs *Crowds) countSilent(shards []Shard, suspects map[Client]suspect, missed []*Lease, now time.Duration) {
	var maybe [1 << 12]bool // By the low bits of a client's id. It spares most leases a look into the map.
	for c := range suspects {
		maybe[c.ID%uint64(len(maybe))] = true
	}
	eachLease(shards, func(t *Lease, _ bool) {
		if !maybe[t.Client.ID%uint64(len(maybe))] {
			return
		}
		if c, ok := suspects[t.Client]; ok && t.Basis != Guessed && t.Heard > c.heard {
			suspects[t.Client] = suspect{heard: t.Heard}
		}
	})
	for _, t := range missed {
		if t.Basis == Registered || now-suspects[t.Client].heard <= t.TTL/2 {
			continue
		}
		c, n := suspects[t.Client], cs.tenants[t.Client.Tenant]
		if !c.fresh && t.Missed(now) && t.Age(now) <= Term(t.TTL) {
			c.fresh, n.fresh, n.freshTTLs = true, n.fresh+1, n.freshTTLs+float64(t.TTL)
			n.namedFresh = name(n.namedFresh, t.Client)
		}
		if t.Age(now) < forgottenAfterTTLs*t.TTL {
			n.longest = max(n.longest, t.TTL)
		}
		if !c.straggler && t.InCrowd && t.Age(now) < forgottenAfterTTLs*t.TTL {
			c.straggler, n.stragglers = true, n.stragglers+1
			n.namedStragglers = name(n.namedStragglers, t.Client)
		}
		suspects[t.Client] = c
	}
}

// joinCrowds also takes in leases that have missed no renewal yet, since they may be cut off
// too. Those that aren't leave the crowd when they are renewed.
//
// A writer that crashes forgets who was in a crowd. So a lease that the next one never hears joins what is left of a crowd,
// and counts at once: the next crash may come before it has missed a renewal.
func (cs *Crowds) joinCrowds(shards []Shard, now time.Duration) {
	eachLease(shards, func(t *Lease, _ bool) {
		n := cs.tenants[t.Client.Tenant]
		if t.Age(now) > Term(t.TTL) {
			return
		}
		if n.phase(now) == gathering || t.Basis == Guessed && n.hasStragglers() {
			t.InCrowd = true
		}
	})
}

func isCrowd(fresh int, usual float64) bool {
	return float64(fresh) >= max(crowd, usual+crowdDeviations*math.Sqrt(usual)+crowdMargin)
}

// learn compares the census with what is usual, and learns from it unless it stands out.
func (n *tenant) learn(now time.Duration) {
	fresh, elapsed := float64(n.fresh), min(now-n.weighed, timing.LongestGap)
	n.weighed = now
	if n.fresh > 0 {
		n.memory = time.Duration(usualAfterTTLs * n.freshTTLs / fresh)
	}
	step := elapsed.Seconds() / max(timing.SilenceMemory, n.memory).Seconds()
	n.surging = isCrowd(n.fresh, n.usual)
	switch {
	case n.doubted > 0 && n.doubted == n.leases:
		// Nobody could be counted.
	case !n.surging:
		n.usual += (fresh - n.usual) * step
		n.calm(step)
	case n.surged > 1:
		// This census is still a crowd. It may be the first of a new one, if a doubt hid the calm before it.
		n.usual, n.surged = fresh, 0
	default:
		n.surged += step
	}
}

// calm ends a surge. A census that left leases out only winds it back, or each brief doubt
// would begin the surge, and its hold, anew.
func (n *tenant) calm(step float64) {
	if n.doubted == 0 {
		n.surged = 0
	} else {
		n.surged = max(n.surged-step, 0)
	}
}

// Seen returns the crowds that this node sees for itself. The other nodes must hear of them,
// since one that writes few of a rack's leases sees no crowd.
func (cs *Crowds) Seen() (crowds []peer.Crowd) {
	for id, n := range cs.tenants {
		if n.surging || n.stragglers >= crowd {
			crowds = append(crowds, peer.Crowd{Tenant: id, Fresh: n.surging})
		}
	}
	slices.SortFunc(crowds, func(a, b peer.Crowd) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return crowds
}

// Told takes a crowd that another node sees.
func (cs *Crowds) Told(c peer.Crowd, now time.Duration) {
	n := cs.tenants[c.Tenant]
	if n == nil {
		return
	}
	if n.toldUntil = now + timing.CrowdMemory; c.Fresh {
		n.toldFreshUntil = n.toldUntil
	}
}

// Bequeath gives up a shard's share of what is usual, for its next writer. A node that
// had just started would otherwise take the silence that comes with its shards for a crowd.
func (cs *Crowds) Bequeath(shard Shard) (shares []peer.Usual) {
	leases := map[access.Tenant]int{}
	shard.Silences(func(t *Lease) { leases[t.Client.Tenant]++ })
	for _, id := range slices.Sorted(maps.Keys(leases)) {
		if n := cs.tenants[id]; n != nil {
			share := n.usual * float64(leases[id]) / float64(max(n.leases, leases[id]))
			n.usual, n.leases = n.usual-share, n.leases-leases[id]
			shares = append(shares, peer.Usual{Tenant: id, Thousandths: uint64(1000 * share)})
		}
	}
	return shares
}

// Inherit takes what another node's Bequeath has returned.
func (cs *Crowds) Inherit(shares []peer.Usual, now time.Duration) {
	for _, share := range shares {
		cs.tenant(share.Tenant, now).usual += float64(share.Thousandths) / 1000
	}
}
