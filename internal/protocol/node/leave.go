package node

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A node that is told to stop hands over its shards and, if a node is spare, its vote. It then retires
// from the epoch store. If another node is down at that time, it first helps the cluster to stop
// depending on that one, since after a restart it could no longer speak for its disk.

// Leave begins handing this node's work to others, so that it can stop unnoticed.
func (n *Node) Leave() {
	if n.toldToStop == 0 {
		n.toldToStop = n.host.Now()
	}
	n.store.StopJoining()
}

// Left reports whether a leaving node has nothing more that it can hand over. One that is joining
// waits for its map: if it went without a word, the others would take that for a crash, and hold leases.
func (n *Node) Left() bool { return n.log == nil && !n.store.Joining() || n.store.Retired() }

func (n *Node) continueLeaving(now time.Duration) {
	// Until the view has this node as leaving, it counts on it, and finds a full node not needed.
	if !n.detector.View().Member(n.host.ID()).Said.Leaving {
		return
	}
	replaceable := n.otherWorkers() >= 2
	handedOver := !replaceable || !n.shards.HasReplica()
	needed := now-n.toldToStop < timing.HelpLimit && (n.store.AwaitsMoveOfVote() || n.store.NeededToReplaceVoter() || n.neededToDropAbsentReplica())
	timersOwed := n.shards.OwesTimers(now)
	handedOver = handedOver && (n.host.Map == n.host.Map.Recorded() || !n.store.Available())
	if n.store.Retiring() || (handedOver && !needed && !timersOwed && !n.store.Joining()) {
		n.store.Retire()
	}
}

// neededToDropAbsentReplica reports whether this node should go on working until its
// shards run on itself and the one other node that is left. That node alone can end an
// epoch of two replicas, so this one's restart then costs no wait for the absent third.
func (n *Node) neededToDropAbsentReplica() bool {
	return n.otherWorkers() == 1 && n.log.SharesEpochWithAbsentNode()
}

// otherWorkers returns how many other nodes could serve a shard. A full one counts if it is
// needed, since the registry goes on there, and only a handover passes on the leases' timers.
func (n *Node) otherWorkers() int {
	return n.detector.View().Count(func(m *health.Member) bool { return m.Usable && m.Fault != health.Stuck && m.ID != n.host.ID() })
}
