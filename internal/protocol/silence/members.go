package silence

import (
	"cmp"
	"slices"
	"time"
)

// This file has what a node can conclude from the members that it hears.

// A member is what one node knows of a member of the cluster, which may be itself.
type member struct {
	// InReach means that the two hear each other, and no heartbeat is overdue.
	InReach bool
	// Near members send heartbeats often, so their silence shows sooner.
	Near bool
	// Drained members have no work left, and may be switched off at any time.
	Drained bool
	// HeardAt is when it was last heard.
	HeardAt time.Duration
}

// A minorityTest tells whether a node is cut off with half of the cluster or less. Two
// replicas in a rack that is unplugged keep their quorum, and lose all their holders.
// The zero value is ready to use.
type minorityTest struct {
	// nearLostAt is when half of the near members went out of reach, or 0 if they aren't.
	nearLostAt time.Duration
}

// inMinority judges afresh. A member counts however long it has been silent, since holders may
// still be with it. A node that misses only drained members is in no minority, however many they are.
//
// Far members seem to be in reach for a second after a cut. So once half of the near ones
// are lost, a far one counts only when it has been heard again. If enough are, the near
// ones have merely died together, as in the loss of a zone.
func (t *minorityTest) inMinority(members []member, now time.Duration) bool {
	var inReach, near, nearInReach, farUnproven int
	missesWorker := false
	for _, m := range members {
		if m.Near {
			near++
		}
		if !m.InReach {
			missesWorker = missesWorker || !m.Drained
			continue
		}
		inReach++
		if m.Near {
			nearInReach++
		} else if t.nearLostAt == 0 || m.HeardAt <= t.nearLostAt {
			farUnproven++
		}
	}
	if !missesWorker || 2*nearInReach > near {
		t.nearLostAt = 0
		return missesWorker && 2*inReach <= len(members)
	}
	if t.nearLostAt == 0 {
		t.nearLostAt = now
	}
	return 2*(inReach-farUnproven) <= len(members)
}

// mostHeardSince returns the latest time since which most of the members have been heard,
// or all but the drained. The node was in no minority then.
func mostHeardSince(members []member, now time.Duration) time.Duration {
	workers := now
	for _, m := range members {
		if !m.Drained {
			workers = min(workers, m.HeardAt)
		}
	}
	if workers == now {
		return now
	}
	latestFirst := slices.SortedFunc(slices.Values(members), func(a, b member) int { return cmp.Compare(b.HeardAt, a.HeardAt) })
	return max(latestFirst[len(members)/2].HeardAt, workers)
}
