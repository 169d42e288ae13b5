package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

func TestAnotherHistoryInOneShardHoldsThemAll(t *testing.T) {
	config := archiving(0)
	config.Shards, config.ArchiveAfter = 4, 2*time.Second
	s := begin(t, config)
	const streams = 12
	for i := range streams {
		s.client.Append(fmt.Sprint("deleted", i), secret).Must()
	}
	s.Run(30 * time.Second)
	era := s.Map().Eras.Present()
	_, _, survivor := s.cast()
	s.Isolate(survivor)
	s.client.Append("late", otherSecret).Must()
	s.Run(30 * time.Second)
	events, _ := s.salvageEra(era)
	s.expect(len(events) == streams+1, "the archive has %v", events)
	survivor.Restart()
	s.rebuildFrom(survivor)
	for i := range streams {
		s.client.Delete(fmt.Sprint("deleted", i), nil).Must()
	}
	s.Run(time.Minute)
	s.claimArchive()
	s.Run(time.Minute)
	restored, contents := s.salvageEra(era)
	s.expect(slices.Equal(restored, events) && contents.Losses == 0, "the lost nodes' history has %v, and %d losses", restored, contents.Losses)

	s.discardOthers()
	s.expect(!s.bucketHas(otherSecret), "the other history's own events have outlived its discard")
	s.Run(5 * config.ArchiveAfter) // The cluster's own packs go through the trash.
	s.expect(!s.bucketHas(secret) && !s.bucketHas(otherSecret), "events have outlived the discard of their history")
}

// beginWithAnOldValue leaves it only in the checkpoints of three of five nodes, and in the archive's snapshots.
func beginWithAnOldValue(t *testing.T) (s *story, homes, rest []*sim.Node) {
	config := archiving(0)
	config.Nodes, config.ArchiveAfter, config.Retention = 5, time.Second, 10*time.Second
	s = begin(t, config)
	s.putJob(secret)
	s.Run(time.Minute)
	for _, home := range s.Map().Shards[0].Homes {
		homes = append(homes, s.NodeOf(home))
	}
	return s, homes, slices.DeleteFunc(slices.Clone(s.Nodes), func(n *sim.Node) bool { return slices.Contains(homes, n) })
}

func TestAClaimKeepsTheSnapshotOfAStateThatARecoveryLost(t *testing.T) {
	s, _, rest := beginWithAnOldValue(t)
	era := s.Map().Eras.Present()
	s.WaiveLost()
	replaceDisks(s.Others(rest[0])...)
	s.untilSaid(noQuorum)
	s.recover()
	s.acceptUntilServed()
	s.expectOnlyADiscardToEnd(era)
}

// expectOnlyADiscardToEnd takes an era that has the last copy of a value.
func (s *story) expectOnlyADiscardToEnd(era shardmap.EraID) {
	s.Run(time.Minute)
	s.claimArchive()
	s.Run(time.Minute)
	_, contents := s.salvageEra(era)
	s.expect(len(contents.Cursors) == 1 && contents.Losses == 0, "the old era has the values %v, and %d losses", contents.Cursors, contents.Losses)

	s.discardOthers()
	s.expect(!s.bucketHas(secret), "the value has outlived the discard of its history")
}

func TestARecoveryThatLostNoStateLeavesNoOtherHistory(t *testing.T) {
	s, homes, _ := beginWithAnOldValue(t)
	s.rebuildFrom(homes[0])
	s.Run(time.Minute)
	s.claimArchive()
	s.Run(time.Minute)
	s.expect(len(s.otherHistories()) == 0, "the archive is still held")
}

func TestAnAcceptedLossKeepsTheSnapshotOfTheLostState(t *testing.T) {
	s, homes, _ := beginWithAnOldValue(t)
	era := s.Map().Eras.Present()
	s.WaiveLost()
	for _, n := range homes {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
	}
	for _, n := range homes {
		n.Start()
	}
	s.expect(s.bucketHas(secret), "the value was never archived")
	s.acceptUntilServed()
	s.save("after")
	s.Run(time.Minute)
	s.expect(s.bucketHas(secret), "no snapshot has the value")
	s.expectOnlyADiscardToEnd(era)
}

func TestAClaimFreesNothingWhileAShardMayYetLoseItsState(t *testing.T) {
	config := archiving(0)
	config.Nodes, config.Shards, config.ArchiveAfter, config.Retention = 5, 4, time.Second, 10*time.Second
	s := begin(t, config)
	for i := range 20 {
		s.client.Append(fmt.Sprint("expired", i), "x").Must()
	}
	s.putJob(secret)
	s.Run(time.Minute)
	era := s.Map().Eras.Present()
	survivor := slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return !slices.Contains(s.Map().Shards[s.ShardOf("job")].Homes, n.ID()) })
	s.WaiveLost()
	replaceDisks(s.Others(s.Nodes[survivor])...)
	s.untilSaid(noQuorum)
	s.recover()
	s.Run(30 * time.Second)
	answer := s.repeat(s.Leader(), &api.Admin{ClaimArchive: s.Map().Eras.Hold()})
	s.expect(answer.Code == api.Code_OK && len(s.Losses()) > 0, "a claim gave %v, beside the losses %v", answer, s.Losses())
	s.Run(time.Minute)
	s.acceptUntilServed()
	s.expectOnlyADiscardToEnd(era)
}
