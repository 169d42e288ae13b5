package registry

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
// This file finds such crowds. Each family of tokens, a tenant, is judged by itself, since a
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

// A client is whoever registered a lease, within a family of tokens.
type client struct {
	family access.Tenant
	id     uint64
}

// A tenant is what a node knows of the clients of one family.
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

func (n *tenant) hasFreshCrowd(now time.Duration) bool {
	return n.surging || n.freshInAll || now < n.toldFreshUntil
}

// hasStragglers reports whether some of a crowd are still silent, though they may be too few to be held.
func (n *tenant) hasStragglers() bool { return n.stragglers > 0 || n.stragglersElsewhere }

// holdsCrowd reports whether the leases that fell silent in a crowd are still held.
func (n *tenant) holdsCrowd(now time.Duration) bool {
	return n.hasFreshCrowd(now) || n.stragglers >= crowd || n.stragglersInAll || now < n.toldUntil
}

// hasOutlasted reports whether a lease has been silent for too long to belong to any crowd that is still held.
func (n *tenant) hasOutlasted(t *lease, now time.Duration) bool {
	return t.age(now) >= heldForTTLs*max(t.ttl, n.longest, n.longestElsewhere)
}

// allSilent reports whether the tenant has many clients, and none was heard in the time
// that it takes a lease to miss a renewal. Those with a long TTL can show no more than that.
func (n *tenant) allSilent(t *lease, now time.Duration) bool {
	return len(n.clients) == crowd && now-n.heard > t.ttl/2
}

func (e *Evidence) tenant(family access.Tenant, now time.Duration) *tenant {
	n := e.tenants[family]
	if n == nil {
		if e.tenants == nil {
			e.tenants = map[access.Tenant]*tenant{}
		}
		n = &tenant{weighed: now}
		e.tenants[family] = n
	}
	return n
}

// Weigh looks for crowds in the shards that the node writes. Call it before their sweeps.
func (e *Evidence) Weigh(shards []*Leases, now time.Duration) {
	for _, n := range e.tenants {
		n.census = census{clients: n.clients[:0]}
	}
	missed := e.listClients(shards, now)
	e.anyMissed, e.allSilent = len(missed) > 0, false
	if e.anyMissed {
		e.countSilent(shards, missed, now)
	}
	anyToJoin := false
	for family, n := range e.tenants {
		n.learn(now)
		n.pool(now)
		anyToJoin = anyToJoin || n.hasFreshCrowd(now) || n.hasStragglers()
		if n.leases == 0 && n.usual < 1 {
			delete(e.tenants, family)
		}
	}
	if anyToJoin {
		e.markCrowds(shards, now)
	}
}

// eachLease also says whether the lease's writer is hearing its holders. If not, its silence proves nothing.
func eachLease(shards []*Leases, visit func(t *lease, hearing bool)) {
	for _, l := range shards {
		for i := range l.leases {
			visit(&l.leases[i], l.doubt.reason == "")
		}
	}
}

// rejoined reports whether a lease that this writer has never heard is taken to be in a crowd.
func (t *lease) rejoined() bool { return t.basis == guessed && t.inCrowd }

// A suspect is a client with a lease that has missed a renewal, or has rejoined a crowd.
type suspect struct {
	// heard is when any of its leases was last heard.
	heard time.Duration
	// These are set once the census has counted it so.
	fresh, straggler bool
}

// listClients begins each tenant's census, and returns the suspects.
func (e *Evidence) listClients(shards []*Leases, now time.Duration) map[client]suspect {
	suspects := map[client]suspect{}
	eachLease(shards, func(t *lease, hearing bool) {
		n := e.tenant(t.client.family, now)
		n.leases++
		if !hearing {
			n.doubted++
		}
		if t.basis != guessed {
			n.heard = max(n.heard, t.heard)
		}
		if hearing && t.basis != registered && len(n.clients) < crowd && !slices.Contains(n.clients, t.client.id) {
			n.clients = append(n.clients, t.client.id)
		}
		if t.missed(now) || t.rejoined() {
			suspects[t.client] = suspect{}
		}
	})
	return suspects
}

// countSilent completes the censuses. A client that has merely dropped one of its leases is not silent.
func (e *Evidence) countSilent(shards []*Leases, suspects map[client]suspect, now time.Duration) {
	eachLease(shards, func(t *lease, _ bool) {
		if c, ok := suspects[t.client]; ok && t.basis != guessed && t.heard > c.heard {
			suspects[t.client] = suspect{heard: t.heard}
		}
	})
	eachLease(shards, func(t *lease, hearing bool) {
		if !hearing || t.basis == registered || !t.missed(now) && !t.rejoined() || now-suspects[t.client].heard <= t.ttl/2 {
			return
		}
		c, n := suspects[t.client], e.tenants[t.client.family]
		if !c.fresh && t.missed(now) && t.age(now) <= term(t.ttl) {
			c.fresh, n.fresh, n.freshTTLs = true, n.fresh+1, n.freshTTLs+float64(t.ttl)
			n.namedFresh = name(n.namedFresh, t.client)
		}
		if t.age(now) < forgottenAfterTTLs*t.ttl {
			n.longest = max(n.longest, t.ttl)
		}
		if !c.straggler && t.inCrowd && t.age(now) < forgottenAfterTTLs*t.ttl {
			c.straggler, n.stragglers = true, n.stragglers+1
			n.namedStragglers = name(n.namedStragglers, t.client)
		}
		suspects[t.client] = c
	})
}

// markCrowds also marks leases that have missed no renewal yet, since they may be cut off
// too. Those that aren't lose the mark when they are renewed.
//
// A writer that crashes takes its marks with it. So a lease that the next one never hears joins what is left of a crowd,
// and counts at once: the next crash may come before it has missed a renewal.
func (e *Evidence) markCrowds(shards []*Leases, now time.Duration) {
	eachLease(shards, func(t *lease, _ bool) {
		n := e.tenants[t.client.family]
		if t.age(now) > term(t.ttl) {
			return
		}
		if n.hasFreshCrowd(now) || t.basis == guessed && n.hasStragglers() {
			t.inCrowd = true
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

// Crowds returns those that this node sees for itself. The other nodes must hear of them,
// since one that writes few of a rack's leases sees no crowd.
func (e *Evidence) Crowds() (crowds []peer.Crowd) {
	for family, n := range e.tenants {
		if n.surging || n.stragglers >= crowd {
			crowds = append(crowds, peer.Crowd{Tenant: family, Fresh: n.surging})
		}
	}
	slices.SortFunc(crowds, func(a, b peer.Crowd) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return crowds
}

// Told takes a crowd that another node sees.
func (e *Evidence) Told(c peer.Crowd, now time.Duration) {
	n := e.tenants[c.Tenant]
	if n == nil {
		return
	}
	if n.toldUntil = now + timing.CrowdMemory; c.Fresh {
		n.toldFreshUntil = n.toldUntil
	}
}

// Bequeath gives up a shard's share of what is usual, for its next writer. A node that
// had just started would otherwise take the silence that comes with its shards for a crowd.
func (e *Evidence) Bequeath(shard *Leases) (shares []peer.Usual) {
	leases := map[access.Tenant]int{}
	for i := range shard.leases {
		leases[shard.leases[i].client.family]++
	}
	for _, family := range slices.Sorted(maps.Keys(leases)) {
		if n := e.tenants[family]; n != nil {
			share := n.usual * float64(leases[family]) / float64(max(n.leases, leases[family]))
			n.usual, n.leases = n.usual-share, n.leases-leases[family]
			shares = append(shares, peer.Usual{Tenant: family, Thousandths: uint64(1000 * share)})
		}
	}
	return shares
}

// Inherit takes what another node's Bequeath has returned.
func (e *Evidence) Inherit(shares []peer.Usual, now time.Duration) {
	for _, share := range shares {
		e.tenant(share.Tenant, now).usual += float64(share.Thousandths) / 1000
	}
}
