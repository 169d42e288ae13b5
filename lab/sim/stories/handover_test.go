package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about planned handovers, whose epochs begin before the epoch store has them.

// withoutHandovers is a cluster whose writers seal their epochs for every change.
var withoutHandovers = sim.Config{Tuning: node.Tuning{NoHandovers: true}}

// withAndWithoutHandovers plays a story in an ordinary cluster, and in one whose writers seal their epochs.
func withAndWithoutHandovers(t *testing.T, begin func(*testing.T, sim.Config) *story, config sim.Config, play func(*story)) {
	t.Parallel()
	sealing := config
	sealing.Tuning.NoHandovers = true
	t.Run("handing over", func(t *testing.T) { play(begin(t, config)) })
	t.Run("sealing", func(t *testing.T) { play(begin(t, sealing)) })
}

// dropCloses loses every proposal that has a close. It also keeps handovers from the leader, which would propose to itself.
func (s *story) dropCloses() *sim.Rule {
	leader := s.Leader()
	return s.Drop(func(m sim.Message) bool {
		m.Proposals = slices.DeleteFunc(m.Proposals, func(p peer.Proposal) bool { return len(p.Command.Closes) > 0 })
		if m.To == leader {
			m.Handovers, m.RaftStatus = nil, nil
		}
		return false
	})
}

func (s *story) untilPlanned() {
	s.t.Helper()
	s.until(func() bool { return s.Map().Shards[0].Planned != nil })
}

// handOverUnrecorded has the writer of shard 0 stop, and keeps the close from the epoch store until the rule is discarded.
func (s *story) handOverUnrecorded() *sim.Rule {
	s.t.Helper()
	s.save("before")
	epoch, lost := s.Epoch(0), s.dropCloses()
	s.Writer(0).Terminate()
	s.until(func() bool { return s.Reached[string(coverage.HandedOver)] > 0 })
	s.save("after")
	s.expect(s.Epoch(0) == epoch && s.Log(0)[1].Epoch == epoch+1, "the append was not in an epoch that the store lacks")
	return lost
}

func TestAHandoverDoesNotWaitForTheEpochStore(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("first")
	for _, n := range s.Voters() {
		s.Drop(all(from(n), raft, func(m sim.Message) bool {
			late := m
			late.Envelope = &peer.Envelope{From: m.Envelope.From, MetaMessages: peer.MetaMessages{Raft: slices.Clone(m.Raft)}}
			s.After(20*time.Millisecond, func() { s.Deliver(late) })
			m.Raft = nil
			return false
		}))
	}
	var longest time.Duration
	s.Every(2*time.Millisecond, func() {
		sent := s.Now()
		s.client.Append(orders, s.client.Unique()).Then = func(op *sim.Op) {
			s.expect(op.Err == nil, "an append failed: %v", op.Err)
			longest = max(longest, s.Now()-sent)
		}
	})
	home := s.Writer(0)
	home.Stop()
	home.Start()
	s.until(func() bool { return s.Writer(0) == home })
	s.Run(time.Second)
	atMost(s, "longest wait", longest, 10*time.Millisecond)
}

func TestARecoveryFindsAHandoverThatEveryNodeHasForgotten(t *testing.T) {
	s := beginApart(t, sim.Config{Retention: 8 * time.Second})
	epoch := s.Epoch(0)
	lost := s.handOverUnrecorded()
	planned := *s.Map().Shards[0].Planned
	s.Run(3 * time.Second) // A checkpoint and a report of progress fall due.
	s.expect(s.Epoch(0) == epoch, "the handover was recorded")
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.Run(time.Millisecond)
	lost.Discard()
	for _, n := range s.Nodes {
		n.Start()
	}
	s.untilClosed(epoch + 1)
	found, span, _ := s.Map().Shards[0].Segment(epoch + 1)
	s.expect(slices.Equal(found.Replicas, planned.Replicas) && found.PreviousEnd() == 1 && span.To == span.From+1, "the epoch is %v, over %v", found, span)
	s.expectList(s.client.Read(orders), "before", "after")
}

func TestAHandoverIsRecordedThoughItsWriterDies(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	lost := s.handOverUnrecorded()
	s.Run(1500 * time.Millisecond)
	s.expect(s.Epoch(0) == epoch, "the handover was recorded")
	writer.Crash()
	lost.Discard()
	s.RunUntil(200*time.Millisecond, func() bool { return s.Epoch(0) == epoch+1 })
	s.expectReached(coverage.HandoverRepeated)
	s.end("before", "after")
}

func TestAWriterWhoseLastRecordIsNotCommittedDoesNotHandOver(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, epoch := s.Writer(0), s.Epoch(0)
	_, held := s.strand("only on the writer")
	writer.Terminate()
	s.untilPlanned()
	s.Run(20 * time.Millisecond)
	writer.Crash()
	held.Discard()
	s.untilClosed(epoch)
	s.save("after")
	s.end("before", "after")
}

func TestADrainThatDoesNotEndGivesWayToASeal(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer := s.Writer(0)
	unacknowledged := s.Drop(all(to(writer), acks))
	call := s.offer(writer, "in flight")
	writer.Terminate()
	s.expectCode(call, api.Code_OK)
	s.expectReached(coverage.DrainGivenUp)
	unacknowledged.Discard()
	s.until(func() bool { return !writer.Running() })
	s.end("in flight")
}

func TestARecoveryThatRacesAHandoverIsToldOfIt(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, heir, epoch := s.Writer(0), s.successor(), s.Epoch(0)
	lost := s.dropCloses()
	s.Drop(all(from(writer), to(heir), func(m sim.Message) bool { return len(m.Handovers) > 0 && s.Epoch(0) == epoch }))
	asked, answers := s.overhear(seals), s.overhear(sealAnswers)
	writer.Terminate()
	s.until(func() bool { return s.Reached[string(coverage.HandedOver)] > 0 })
	s.Run(time.Millisecond)
	writer.Kill()
	s.save("after")
	s.expect(len(*asked) > 0 && len(*answers) == 0, "%d seals got %d answers from nodes that had left the epoch", len(*asked), len(*answers))
	lost.Discard()
	s.end("before", "after")
}

func TestARebuildKeepsAHandoverThatTheLostStoreNeverRecorded(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	_, _, follower := s.cast()
	lost := s.dropCloses()
	follower.Restart()
	s.until(func() bool { return s.Reached[string(coverage.HandedOver)] > 0 })
	voters := s.Voters()
	for _, n := range voters {
		n.Crash()
	}
	lost.Discard()
	s.Run(3 * time.Second)
	s.save("without a store")
	s.recover(voters...)
	s.Run(3 * time.Second)
	s.save("after")
	s.expect(len(s.Map().Shards[0].Lost) == 0, "the map has lost %v", s.Map().Shards[0].Lost)
	s.expectList(s.client.Read(orders), "before", "without a store", "after")
}

func TestNoEpochIsPlannedBeforeTheUpgrade(t *testing.T) {
	s := beginApart(t, withoutHandovers)
	plans := s.overhear(func(m sim.Message) bool {
		return slices.ContainsFunc(m.Proposals, func(p peer.Proposal) bool { return len(p.Command.Plans) > 0 })
	})
	s.Writer(0).Stop()
	s.expectReached(coverage.Handover)
	s.expect(len(*plans) == 0, "a plan was proposed")
}

func TestAWriterKeepsToItsOldReplicasUntilThePlanIsCommitted(t *testing.T) {
	s := beginApart(t, sim.Config{})
	_, a, b := s.cast()
	epoch := s.Epoch(0)
	store := s.Hold(raft)
	b.Crash()
	s.until(func() bool { return s.Reached[string(coverage.StandIn)] > 0 })
	s.expect(s.client.Append(orders, "old").Must().Response.Epoch == uint64(epoch), "it went into an epoch that the map has not planned")

	unacknowledged := s.Hold(all(from(a), acks))
	op := s.client.Append(orders, "waits")
	s.Run(3 * time.Second)
	s.expect(!op.Done, "a write was answered without a follower that the map names")

	unacknowledged.Release()
	store.Release()
	op.Must()
	s.end("old", "waits")
}
