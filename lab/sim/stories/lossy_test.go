package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// losePackets stalls a node's replication again and again, as TCP does while it resends.
func (s *story) losePackets(n *sim.Node, length time.Duration) {
	const gap = 200 * time.Millisecond
	for range length / gap {
		stalled := s.Hold(all(from(n), on(peer.Replication)))
		s.After(150*time.Millisecond, stalled.Release)
		s.Run(gap)
	}
}

// The first node took its delays for a full link, so that an idle cluster seemed to have no room for the second's shards.
func TestShardsSoonLeaveANodeThatLosesPacketsJustAfterAnother(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	first, second := s.Nodes[0], s.Nodes[1]
	s.losePackets(first, 4*time.Second)
	s.expect(len(s.writtenBy(first)) == 0, "the first node was not relieved")
	s.Run(timing.PacketLossMemory + time.Second)
	s.expect(len(s.writtenBy(second)) > 0, "the second node writes no shard")
	s.losePackets(second, 4*time.Second)
	s.expect(len(s.writtenBy(second)) == 0, "the second node still writes %d shards", len(s.writtenBy(second)))
}

// The cuts earn strikes for the shards that the other node follows, though they say nothing of those shards' load.
func TestShardsLeaveANodeThatLosesPacketsAfterAnotherWasCutOff(t *testing.T) {
	losePacketsAfterCuts(t, 4)
}

func TestShardsLeaveANodeThatLosesPacketsAfterNoCut(t *testing.T) { losePacketsAfterCuts(t, 0) }

func losePacketsAfterCuts(t *testing.T, cuts int) {
	s := begin(t, five)
	s.trickle()
	lossy, other, _ := s.cast()
	for range cuts {
		s.SettleAfterProbation()
		s.Isolate(other)
		s.Run(3 * time.Second)
		s.Heal()
	}
	s.Run(timing.PacketLossMemory + time.Second)
	s.expect(len(s.writtenBy(lossy)) > 0, "the node writes no shard")
	s.losePackets(lossy, 4*time.Second)
	s.expect(len(s.writtenBy(lossy)) == 0, "the lossy node still writes %d shards", len(s.writtenBy(lossy)))
}
