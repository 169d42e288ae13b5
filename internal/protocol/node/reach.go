package node

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Reach says how much a node can do for callers that send it all their work. It is never modified.
type Reach struct {
	// Unfit is set if any other node is likely to do better, whatever the work.
	Unfit bool
	// Minority is set if the node doesn't hear most of the cluster. In a split,
	// its side may still be the only one that can serve some shards.
	Minority bool
	// Strained is set if most nodes are overloaded. They are all late now and then, and
	// callers that moved for it would only add to the load, with all that they send again.
	Strained bool
	// Beyond lists the shards that it can't get served. They may be down, or work for other nodes.
	Beyond []uint32
	// Silent has the addresses of the members that neither it nor some second node hears.
	Silent []string
}

// InTouch reports whether the node is as good a choice as any, for a caller whose work is not known.
func (r Reach) InTouch() bool { return !r.Unfit && !r.Minority }

// Whole reports whether no other node can serve more than this one.
func (r Reach) Whole() bool { return r.InTouch() && len(r.Beyond) == 0 }

// Reach returns the node's reach as of its last tick.
func (n *Node) Reach() Reach { return n.reach }

func (n *Node) findReach() (r Reach) {
	view := n.detector.View()
	r.Minority = !hearsMost(view)
	r.Beyond = n.shardsBeyond(view, !r.Minority)
	for i := range view.Members {
		if m := &view.Members[i]; m.Fault == health.Silent {
			r.Silent = append(r.Silent, m.Addr)
		}
	}
	slow := view.Member(view.Self).IsRelievedAs(health.Slow)
	r.Strained = view.Overloaded()
	behind := n.clientLag() > timing.LongestLag && !r.Strained
	r.Unfit = slow || behind || n.host.Now() >= n.TokensGoodUntil() || len(r.Beyond) == len(n.host.Map.Shards)
	return r
}

// hearsMost asks the near members by themselves too, since it takes far longer to miss the others.
func hearsMost(view *health.View) bool {
	expected := func(m *health.Member) bool { return m.State == shardmap.Active || m.Punctual() }
	near := func(m *health.Member) bool { return m.Near && expected(m) }
	return view.Majority(near, (*health.Member).Punctual) && view.Majority(expected, (*health.Member).Punctual)
}

// shardsBeyond returns the shards that lack a writer and a follower in reach. With relayed, that
// includes members which another one says that it hears. A minority doesn't wait for that word to change.
func (n *Node) shardsBeyond(view *health.View, relayed bool) (beyond []uint32) {
	var absent []shardmap.NodeID
	for i := range view.Members {
		m := &view.Members[i]
		relays := func(hop *health.Member) bool { return hop.ID != view.Self && hop.RelaysTo(m.ID) }
		if !m.Punctual() && !(relayed && view.Any(relays)) {
			absent = append(absent, m.ID)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	present := func(r shardmap.Replica) bool { return !slices.Contains(absent, r.Node) }
	for id, s := range n.host.Map.Shards {
		if replicas := s.Open().Replicas; len(replicas) == 0 || !present(replicas[0]) || !slices.ContainsFunc(replicas[1:], present) {
			beyond = append(beyond, uint32(id))
		}
	}
	return beyond
}
