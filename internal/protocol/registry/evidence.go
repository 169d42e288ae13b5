package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// This file has the two grounds for doubt (see doubt.go) that take some judgement. Both
// look only at recent silence: a node or a holder that has been gone for long is taken
// to be gone, or it would keep the writer in doubt for ever.

const (
	// manyHolders is how many must be silent before the writer suspects itself instead.
	manyHolders = 10
	// forgottenAfterTTLs is how many of its TTLs a silent lease stays evidence for.
	forgottenAfterTTLs = 3
)

// A Member is what one node knows of a member of the cluster, which may be itself.
type Member struct {
	// InReach means that the two hear each other, and no heartbeat is overdue.
	InReach bool
	// Near members send heartbeats often, so their silence shows sooner.
	Near bool
	// Drained members have no work left, and may be switched off at any time.
	Drained bool
	// HeardAt is when it was last heard, and Silence how long this node has run since.
	HeardAt, Silence time.Duration
}

// A MinorityTest tells whether a node is cut off with half of the cluster or less. Two
// replicas in a rack that is unplugged keep their quorum, and lose all their holders.
// The zero value is ready to use.
type MinorityTest struct {
	// nearLostAt is when half of the near members went out of reach, or 0 if they aren't.
	nearLostAt time.Duration
}

// InMinority judges afresh. It leaves out members that have been silent for awayAfter.
// A node that misses only drained members is in no minority, however many they are.
//
// Far members seem to be in reach for a second after a cut. So once half of the near ones
// are lost, a far one counts only when it has been heard again. If enough are, the near
// ones have merely died together, as in the loss of a zone.
func (m *MinorityTest) InMinority(members []Member, now, awayAfter time.Duration) bool {
	var total, inReach, near, nearInReach, farUnproven int
	missesWorker := false
	for _, member := range members {
		if member.Silence > awayAfter && !member.InReach {
			continue
		}
		total++
		if member.Near {
			near++
		}
		if !member.InReach {
			missesWorker = missesWorker || !member.Drained
			continue
		}
		inReach++
		if member.Near {
			nearInReach++
		} else if m.nearLostAt == 0 || member.HeardAt <= m.nearLostAt {
			farUnproven++
		}
	}
	if !missesWorker || 2*nearInReach > near {
		m.nearLostAt = 0
		return missesWorker && 2*inReach <= total
	}
	if m.nearLostAt == 0 {
		m.nearLostAt = now
	}
	return 2*(inReach-farUnproven) <= total
}

// MassSilence reports whether most of a node's renewals have stopped, from so many holders
// that the fault is more likely on the way to this node than in all of them.
//
// It compares rates, so that leases with a long TTL, which can't be told silent yet, don't
// outvote the rest. Over half of the shortest TTL that is silent, it weighs the renewals
// that came against those that should have come from the silent leases.
func MassSilence(shards []*Leases, now time.Duration) bool {
	// A shard without a quorum takes no renewals, so its leases say nothing of their holders.
	shards = slices.DeleteFunc(slices.Clone(shards), func(l *Leases) bool { return withoutQuorum(l.doubt.reason) })

	holders := make([]uint64, 0, manyHolders)
	shortest := api.MaxTTL
	var missedPerSecond float64
	for _, l := range shards {
		for i := range l.leases {
			t := &l.leases[i]
			if !t.latelySilent(now, l.doubt.limit) {
				continue
			}
			shortest = min(shortest, t.ttl)
			missedPerSecond += 1 / (t.ttl / 2).Seconds()
			holder := cmp.Or(t.OnBehalfOf, t.Holder)
			if len(holders) < manyHolders && !slices.Contains(holders, holder) {
				holders = append(holders, holder)
			}
		}
	}
	if len(holders) < manyHolders {
		return false
	}

	window, renewals := shortest/2, 0
	for _, l := range shards {
		for i := range l.leases {
			if t := &l.leases[i]; t.basis == renewed && now-t.heard <= window {
				renewals++
			}
		}
	}
	// Rounding errors must not turn a tie into a majority.
	return missedPerSecond*window.Seconds() > float64(renewals)+0.5
}

// latelySilent reports whether a lease has missed a renewal, and not long ago. One that
// was never renewed is left out, since its holder may never have meant to renew it.
//
// Time in which the writer was cut off doesn't age this evidence. Otherwise a long outage
// would use it up, and holders that came back a little after the nodes would all expire.
func (t *lease) latelySilent(now, limit time.Duration) bool {
	silence := now - t.heard
	age := silence - t.cutOff
	return t.basis != registered && silence > t.ttl/2 && age < min(forgottenAfterTTLs*t.ttl, t.ttl/2+limit)
}
