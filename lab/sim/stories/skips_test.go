package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about the offsets between two epochs.

// withoutSkips is for a story that needs two epochs to have records at one offset, as they may until an upgrade is finished.
func withoutSkips(config sim.Config) sim.Config {
	config.Tuning.NewestVersion = api.ClusterVersionCertain
	return config
}

// overrun sends a writer more events than a skip has offsets, in the largest batches.
func (s *story) overrun(writer *sim.Node) (calls []*sim.Call) {
	for range shardmap.EpochSkip/api.MaxBatchEvents + 2 {
		r := write(s.Rand.Uint64()|1, "")
		r.Write.Name, r.Write.Events = "flood", slices.Repeat([][]byte{{'x'}}, api.MaxBatchEvents)
		calls = append(calls, s.Dial(writer).Send(r))
	}
	return calls
}

func TestADeposedWriterHasStoredNothingAtTheNextEpochsOffsets(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.save("before")
	s.Drop(all(from(writer), records))
	s.overrun(writer)
	s.Run(100 * time.Millisecond)
	s.closeWithout(writer)
	tail, start := s.tail(writer, epoch), s.Map().Shards[0].Open().Start
	s.expect(tail < start && start-tail <= api.MaxBatchEvents, "the writer's tail is %d, and the next epoch begins at %d", tail, start)
	s.expect((tail-1)%api.MaxBatchEvents == 0, "the tail at %d divides a batch", tail)
}

func TestWritesBeyondTheBoundFollowTheNextCommit(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	held := s.Hold(acks)
	calls := s.overrun(writer)
	s.until(func() bool { return s.tail(writer, epoch) > shardmap.EpochSkip-api.MaxBatchEvents })
	s.Run(10 * time.Millisecond)
	held.Release()
	for _, call := range calls {
		s.expectCode(call, api.Code_OK)
	}
	s.expect(s.Epoch(0) == epoch, "the epoch has changed")
}

// A planned epoch opens before the shard can leap, and its start moves with the end that the deposed writer's tail gives.
// forgetAPlannedTakeover has the writer plan a handover and crash with a tail. One follower then loses the epoch that followed, and the other is absent.
func (s *story) forgetAPlannedTakeover(stranded int) (restored, absent *sim.Node, lost *api.Response) {
	deposed, restored, absent := s.cast()
	s.save("before")
	s.Run(2 * time.Second)
	s.WaivePromises()
	epoch := s.Epoch(0)
	s.Drop(all(from(deposed), records))
	for range stranded {
		s.offer(deposed, "stranded")
	}
	s.until(func() bool { return s.tail(deposed, epoch) == record.Offset(1+stranded) })
	deposed.Terminate()
	s.until(func() bool { return restored.Map().Shards[0].Planned != nil && deposed.Map().Shards[0].Planned != nil })
	s.Run(10 * time.Millisecond)
	old := restored.Disk.Clone()
	deposed.Crash()
	s.untilClosed(epoch)
	lost = s.NewClientOf(absent).Append(orders, "lost").Must().Response
	s.expect(lost.Offset == 1+shardmap.EpochSkip, "the forgotten epoch began at %d", lost.Offset)
	restored.Crash()
	restored.Disk = old
	s.Heal()
	return restored, absent, lost
}

func (s *story) expectResyncAfterAPlannedEpoch(lost *api.Response) {
	s.t.Helper()
	s.client = s.NewClient()
	s.save("after")
	s.expect(len(s.Map().Shards[0].Leaps) == 2, "the planned epoch did not open: %v", s.Map().Shards[0].Leaps)
	w := s.client.Subscribe(watchFrom(lost))
	s.Run(time.Second)
	s.expect(w.Resyncs == 1, "the lost event's cursor got %d resyncs", w.Resyncs)
	s.expectList(w.Events(), "after")
}

func TestAForgottenTakeoverOfAPlannedEpochResyncsItsCursors(t *testing.T) {
	for name, stranded := range map[string]int{"the cursor is inside the skip": 3, "it is at the planned epoch's start": 1} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			_, absent, lost := s.forgetAPlannedTakeover(stranded)
			s.vouch(s.cutPower(absent)...)
			s.expectResyncAfterAPlannedEpoch(lost)
		})
	}
}

// The first recovery gives the follower the writer's tail, and the power fails again before its close.
func TestAForgottenTakeoverResyncsItsCursorsThoughTheTailWasCopied(t *testing.T) {
	s := begin(t, sim.Config{})
	epoch := s.Epoch(0)
	restored, absent, lost := s.forgetAPlannedTakeover(1)
	running := s.cutPower(absent)
	unanswered := s.Drop(func(m sim.Message) bool { return len(m.Copied) > 0 })
	s.vouch(running...)
	s.until(func() bool { return s.tail(restored, epoch) == 2 })
	s.expect(restored.Map().Shards[0].Open().Epoch == epoch, "the first recovery has closed the epoch, so this story shows nothing")
	running = s.cutPower(absent)
	unanswered.Discard()
	s.vouch(running...)
	s.expectResyncAfterAPlannedEpoch(lost)
}

func TestTheEpochsOfAnIdleShardTakeNoRoom(t *testing.T) {
	s := begin(t, sim.Config{})
	events := s.saveMany(1)
	size := func(epochs int) int {
		for range epochs {
			s.closeEpoch()
		}
		return s.Map().Shards[0].RoughBytes()
	}
	early, late := size(8), size(30)
	s.expect(late <= early && len(s.Map().Shards[0].Lost) == 0, "the shard's epochs have grown from %d to %d bytes", early, late)
	s.end(append(events, s.saveMany(1)...)...)
}

func TestACursorBeforeASkipOutlivesTheRetention(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	last := s.client.Append(orders, "first").Must().Response
	for range 6 {
		s.closeEpoch()
	}
	s.untilTrimmed()
	s.Run(5 * time.Second)
	var watches []*sim.Watch
	for _, filter := range []*api.Filter{sim.Stream(orders), {Kind: api.Filter_STREAMS}, {Kind: api.Filter_SHARD}} {
		s.client.Scan(0, &api.Scan{Filter: filter, From: new(last.Offset + 1)}).Must()
		watches = append(watches, s.client.Subscribe(clientcore.WatchConfig{Filter: filter, From: new(last.Offset + 1)}))
	}
	s.client.AppendIf(orders, last.Offset+1, "second").Must()
	s.Run(200 * time.Millisecond)
	for _, w := range watches {
		s.expectList(w.Events(), "second")
		s.expect(w.Resyncs == 0, "the watch of %v got %d resyncs", w.Config.Filter, w.Resyncs)
	}
}

func TestAFailoversSkipCostsNoReadAndNoCheckpoint(t *testing.T) {
	s := begin(t, sim.Config{})
	last := s.client.Append(orders, "first").Must().Response
	s.Run(time.Second)
	fetches := s.overhear(func(m sim.Message) bool { return len(m.Fetches) > 0 })
	s.closeEpoch()
	s.Run(100 * time.Millisecond)
	start := uint64(s.Map().Shards[0].Open().Start)
	for _, n := range s.Replicas(0) {
		first := s.Dial(n).Send(subscribe(sim.Stream(orders), last.Offset+1, 1<<20)).Wait()
		s.expect(first.Next == start, "a watch that has missed nothing resumes at %d, and the epoch begins at %d", first.Next, start)
	}
	s.Run(3 * time.Second)
	s.expect(len(*fetches) == 0 && s.Reached[string(coverage.CheckpointFetched)] == 0, "%d fetches followed", len(*fetches))
}

func TestAGroupsLagCountsNoSkipsThatTheMapHasForgotten(t *testing.T) {
	s := beginGroup(t, sim.Config{Tuning: node.Tuning{GroupWindow: 2}}, 0, 0)
	s.appendToAll("waiting")
	s.closeEpochs(8)
	s.untilEpochsForgotten()
	lag := s.client.Lag(s.group)
	s.expect(lag.UnreadRecords > 0 && lag.UnreadRecords < 10*jobStreams, "the lag is %v", lag)
}

func TestAnArchiveIsFinishedAndRestoredAcrossSkips(t *testing.T) {
	s := begin(t, sim.Config{ArchiveAfter: 10 * time.Minute, Retention: 24 * time.Hour})
	events := s.closeEpochs(8)
	s.forgetEpochsEarly()
	s.closeEpoch()
	s.closeEpoch()
	s.finishArchive()
	s.expectList(s.expectOpenEnded(0), events...)
}

func TestSkipsBeginWithTheEndOfAnUpgrade(t *testing.T) {
	s := beginAtLastRelease(t, sim.Config{})
	events := s.closeEpochs(2)
	s.upgrade(s.Nodes...)
	events = append(events, s.closeEpochs(1)...)
	s.expect(s.logEnd() == 3, "the log of a mixed cluster ends at %d", s.logEnd())
	s.expect(s.finishUpgrade(s.Leader()).Code == api.Code_OK, "the upgrade was refused")
	events = append(events, s.closeEpochs(8)...)
	s.expect(s.logEnd() > 8*shardmap.EpochSkip, "the log ends at %d", s.logEnd())
	s.untilEpochsForgotten()
	replaceDisks(s.Nodes[0])
	s.end(events...)
}
