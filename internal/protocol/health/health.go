// Package health turns what is observed of each node into one verdict on it. It is
// arithmetic only: package detector makes the observations, and package placement acts.
//
// Silent, stuck, full and slow are degrees of one fault, with one response. The node
// is relieved of its work, like a greylisted node in LogDevice, and earns it back by
// being well for a probation. An epoch change is cheap and probation doubles, so a false
// alarm costs one move, and detection can be eager.
//
//	timeout.go     how long a node may be silent
//	lag.go         whether it does its peers' work more slowly than the others do
//	probation.go   how long it must be well
//	health.go      which nodes the cluster can do without
//
// Nothing here is needed for safety.
package health

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Fault is what is wrong with a node.
type Fault uint8

const (
	None Fault = iota
	// Silent nodes are not heard by at least two others.
	Silent
	// Stuck and Full are what a node says of its own disk.
	Stuck
	Full
	// Slow nodes are late with the work of most of their partners.
	Slow
)

// A Node is what is known of one member.
type Node struct {
	Fault Fault
	// Present is false if it is out of reach from here, or is stopping.
	Present bool
	// Away is set if the others have taken its place for good.
	Away   bool
	Record Record
	// Verdict is set by Judge, which also reads the previous one.
	Verdict Verdict
}

// A Verdict says what work a node may have.
type Verdict struct {
	// Excluded nodes may be no shard's replica.
	Excluded bool
	// Relieved nodes lose all work that another node can take. Excluded ones are relieved too.
	Relieved bool
	// Share is how much of its usual work it may be given, from 0 to 1. At 0 it keeps
	// what it has, and gets more only where a shard would be short of replicas.
	Share float64
	// Flapping nodes have failed again after a probation. Until they have served the next
	// one, they are given only the shards that couldn't go on without them.
	Flapping bool
	// Resting is set from when a node is relieved for being slow until it has served its probation.
	Resting bool
}

// Judge sets the verdict on each member of a cluster.
//
// A node that can't work is excluded whenever two others can. Other nodes are kept from
// work only while the rest can be expected to carry it: otherwise the trouble would just
// move on to them. Slow nodes have the first claim on that allowance, and nodes on
// probation for another fault the next.
func Judge(nodes []*Node) {
	// usable also counts nodes that are back, but still marked as away.
	var members, able, usable int
	for _, n := range nodes {
		if n.able() {
			usable++
		}
		if !n.Away {
			members++
			if n.able() {
				able++
			}
		}
	}
	allowance := mayRest(members) - (members - able)

	ranked := slices.Clone(nodes)
	slices.SortStableFunc(ranked, func(a, b *Node) int { return cmp.Compare(b.claim(), a.claim()) })
	for _, n := range ranked {
		probation := n.Record.length()
		var v Verdict
		switch {
		case !n.able():
			v.Excluded = !n.Present || usable >= 2
			v.Relieved = v.Excluded
		case n.Away:
			v.Relieved = n.Fault == Slow
		case n.Fault == Slow || n.Record.Left() > 0:
			if allowance > 0 {
				v.Relieved = n.Fault == Slow
				v.Resting = v.Relieved || n.Verdict.Resting
			} else {
				probation = timing.Probation
			}
			allowance--
		}
		v.Share = n.Record.share(probation)
		v.Flapping = v.Share == 0 && n.Record.strikes > 1
		n.Verdict = v
	}
}

// able reports whether the node could work at all, however slowly.
func (n *Node) able() bool { return n.Present && (n.Fault == None || n.Fault == Slow) }

// claim ranks nodes for the allowance. One that was relieved for being slow stays first
// until its probation is over. Otherwise work that slows whichever node has it, such as
// one very busy shard, would be passed round the cluster every second.
func (n *Node) claim() int {
	const aboveAnyStrikes = 1 << 10
	switch {
	case n.Verdict.Resting:
		return aboveAnyStrikes + 1
	case n.Fault == Slow:
		return aboveAnyStrikes
	}
	return n.Record.strikes
}

// mayRest returns how many of a cluster's members may be without work: a third, rounded
// up, as long as three are left. Of three, one may be a follower only.
func mayRest(members int) int { return max(min((members+2)/3, members-3), 1) }
