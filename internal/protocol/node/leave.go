package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A node that is told to stop hands over its shards, and then retires from the epoch
// store. If another node is down at that time, it first helps the cluster to stop
// depending on that one, since after a restart it could no longer speak for its disk.

// Leave begins handing this node's work to others, so that it can stop unnoticed.
func (n *Node) Leave() {
	if n.toldToStop == 0 {
		n.toldToStop = n.host.Now()
	}
}

// Left reports whether a leaving node has nothing more that it can hand over.
func (n *Node) Left() bool { return n.log == nil || n.store.Retired() }

// leaving reports whether the other nodes should take this one's work away now.
func (n *Node) leaving(now time.Duration) bool {
	return n.toldToStop != 0 && (n.store.Retiring() || !n.neededToDropAbsentReplica(now))
}

func (n *Node) continueLeaving(now time.Duration) {
	if !n.leaving(now) {
		return
	}
	handedOver := n.heirs() < 2 || !slices.ContainsFunc(n.shards, func(s *shard) bool { return s.IsReplica() })
	neededAsVoter := now-n.toldToStop < timing.HelpLimit && n.store.NeededToReplaceVoter()
	if n.store.Retiring() || (handedOver && !neededAsVoter) {
		n.store.Retire()
	}
}

// neededToDropAbsentReplica reports whether this node should go on working until its
// shards run on itself and the one other node that is left. That node alone can end an
// epoch of two replicas, so this one's restart then costs no wait for the absent third.
func (n *Node) neededToDropAbsentReplica(now time.Duration) bool {
	return now-n.toldToStop < timing.HelpLimit && n.heirs() == 1 && n.log.SharesEpochWithAbsentNode()
}

// heirs counts the other members that could take work. An epoch needs two.
func (n *Node) heirs() (count int) {
	for _, member := range n.host.Map.Members {
		if member.ID != n.host.ID() && n.detector.Fit(member.ID) {
			count++
		}
	}
	return count
}
