// Package health turns what one node observes of the others into a View: the one answer
// to "who is well" that placement, the epoch store, leases and status all read. It is
// arithmetic only. Package detector makes the observations, and package placement acts.
//
// Faults come in two kinds. A node that is silent, stuck or full can't work, so it loses
// its shards wherever two others can take them. A node that is slow can, and idling it
// adds to the others' load. So that has a budget, like outlier ejection in a load balancer.
//
//	view.go      the View, and the questions that it answers
//	health.go    how a View is made: each member's fault, and who is relieved
//	timeout.go   how long a node may be silent
//	lag.go       whether it does its peers' work more slowly than the others do
//	loss.go      whether it loses packets
//	load.go      whether this node has room for more work
//
// Nothing here is needed for safety.
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Fault is what is wrong with a node.
type Fault uint8

const (
	None Fault = iota
	// Silent nodes are not heard by at least two others.
	Silent
	// Stuck and Full are what a node says of its own disk. One that is far too slow is as good as stuck.
	Stuck
	Full
	// Slow nodes are late with the work of most of their partners, or lose packets on the way to most of them.
	Slow
	// SlowDisk nodes take much longer to sync than the others. They keep their shards,
	// because two other replicas can commit without them, even where they are the writer.
	SlowDisk
)

// Judge completes members, of which only the Observations are set, and returns the view
// that they make. partners returns the nodes that share a shard with one. last is the
// view before, which may be empty.
func Judge(self shardmap.NodeID, members []Member, partners func(shardmap.NodeID) map[shardmap.NodeID]bool, last *View) *View {
	v := &View{Self: self, Members: members}
	own := v.Member(self)
	for i := range members {
		m := &members[i]
		m.Reachable = m.Boot != 0 && linked(own, m)
	}
	for i := range members {
		members[i].Fault = v.faultOf(&members[i], partners, last)
	}
	for i := range members {
		m := &members[i]
		disabled := m.Fault == Stuck || m.Fault == Full
		m.Relieved = m.Fault == Silent || (disabled && v.Spare(m.ID))
		m.Usable = m.Reachable && !m.Said.Leaving && !m.Relieved
	}
	v.relieveSlowest(last)
	for i := range members {
		if m := &members[i]; !m.able() || m.Relieved {
			m.WellFor = 0
		}
	}
	return v
}

// faultOf returns the worst that is wrong with a member.
func (v *View) faultOf(m *Member, partners func(shardmap.NodeID) map[shardmap.NodeID]bool, last *View) Fault {
	switch {
	case v.isSilent(m):
		return Silent
	case m.Reachable && m.Said.Stuck:
		return Stuck
	case m.Reachable && m.Said.Full:
		return Full
	}
	if v.isSlow(m, partners) {
		return Slow
	}
	was := last.Member(m.ID).Fault
	switch {
	case !m.Reachable || !v.hasSlowDisk(m, was == SlowDisk || was == Stuck):
		return None
	case isOver(m.Syncing, timing.UselessSync, was == Stuck):
		return Stuck
	}
	return SlowDisk
}

// isSlow reports whether most of a member's partners, and at least two, find it slow.
func (v *View) isSlow(m *Member, partners func(shardmap.NodeID) map[shardmap.NodeID]bool) bool {
	accusers, _ := v.lateness(m.ID)
	if accusers < 2 {
		return false
	}
	shared := partners(m.ID)
	return 2*accusers > v.Count(func(w *Member) bool { return w != m && shared[w.ID] && !v.isSilent(w) })
}

// hasSlowDisk reports whether a member's syncs take far longer than most others' do.
func (v *View) hasSlowDisk(m *Member, had bool) bool {
	others := func(other *Member) bool { return other != m && other.Reachable }
	faster := func(other *Member) bool {
		return isOver(m.Syncing, lateFactor*other.Syncing+timing.SlowDiskMargin, had)
	}
	return isOver(m.Syncing, timing.SlowDiskMargin, had) && v.Majority(others, faster)
}

// isSilent reports whether neither this node nor some second one is linked to a member.
// One node's word shows only a broken link.
func (v *View) isSilent(m *Member) bool {
	own := v.Member(v.Self)
	if linked(own, m) {
		return false
	}
	return slices.ContainsFunc(v.Members, func(second Member) bool {
		return second.ID != v.Self && second.Reachable && v.Misses(&second, m)
	})
}

// lateness returns how many nodes in reach find a member slow, and the longest delay that they see.
func (v *View) lateness(id shardmap.NodeID) (accusers int, delay time.Duration) {
	for i := range v.Members {
		for _, late := range v.Members[i].Slow {
			if late.Node == id && v.Members[i].Reachable {
				accusers, delay = accusers+1, max(delay, late.Delay)
			}
		}
	}
	return accusers, delay
}

// relieveSlowest gives the places that are left in the budget to the slowest members.
//
// On a busy cluster some node is always late for a moment. Relieving it would make the
// others later still, so a member gets a place only while the others have room, and
// one beyond the budget only while they have plenty.
func (v *View) relieveSlowest(last *View) {
	type candidate struct {
		*Member
		delay time.Duration
	}
	var candidates []candidate
	for i := range v.Members {
		m := &v.Members[i]
		if m.Fault != Slow || !m.able() || m.State != shardmap.Active {
			continue
		}
		_, delay := v.lateness(m.ID)
		if last.Member(m.ID).IsRelievedAs(Slow) {
			// Of two nodes that are about as slow, the first keeps its place.
			candidates = append(candidates, candidate{m, 2 * delay})
		} else if v.HasRoom() {
			candidates = append(candidates, candidate{m, delay})
		}
	}
	if len(candidates) == 0 {
		return
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.delay, a.delay) })
	out := v.Count(func(m *Member) bool {
		return m.State == shardmap.Draining || (m.State == shardmap.Active && m.isDown())
	})
	already := true
	for i, c := range candidates {
		already = already && last.Member(c.ID).IsRelievedAs(Slow)
		if idle := out + i + 1; idle > v.Budget() && !v.canDoWithout(idle, already) {
			break
		}
		c.Relieved = true
	}
}
