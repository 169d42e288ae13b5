package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// forgetEpochsEarly has the map forget the old epochs of shard 0 once two replicas have them, whoever else needs them.
// A writer of 0.5.0 does so, and any writer once the map has very many.
func (s *story) forgetEpochsEarly() {
	s.t.Helper()
	past := s.Map().Shards[0].Past
	end := past[len(past)-1].Range.To
	s.RunUntil(2*timing.CheckpointAfter, func() bool {
		return !slices.ContainsFunc(s.Replicas(0), func(n *sim.Node) bool { return n.Running() && n.Disk.IntactCheckpoint(0) < end })
	})
	s.propose(shardmap.Command{Progress: []shardmap.Progress{{Saved: end, Indexed: end}}})
	s.untilEpochsForgotten()
}

// propose sends the epoch store a command, as if from the writer of shard 0.
func (s *story) propose(c shardmap.Command) {
	writer := s.Map().Shards[0].Open().Writer()
	sender := peer.Sender{Cluster: s.Map().Cluster, History: s.Map().History(), Node: writer.Node, Boot: writer.Boot, Addr: s.Writer(0).Addr}
	e := &peer.Envelope{From: sender, MetaMessages: peer.MetaMessages{Proposals: []peer.Proposal{{Command: c}}}}
	s.Deliver(sim.Message{From: s.Writer(0), To: s.Leader(), Lane: peer.Control, Envelope: e})
}

// leaveBehind has a home follow the map, but take no more records or checkpoints, as behind a congested link.
func (s *story) leaveBehind(far *sim.Node) {
	s.Drop(all(to(far), fetched))
	far.FillDisk()
	s.until(func() bool { return !slices.Contains(s.Replicas(0), far) })
}

// promote recovers from one node, and returns the events that are left.
func (s *story) promote(far *sim.Node) []string {
	s.WaiveLost()
	s.until(func() bool { return far.Map().Shards[0].Start() == s.Map().Shards[0].Start() })
	replaceDisks(s.Others(far)...)
	s.Heal()
	far.ResumeDisk()
	s.Run(5 * time.Second)
	s.recover()
	s.acceptUntilServed()
	entries, _ := s.readPastLosses(orders, true)
	return payloads(entries)
}

func TestAHomeThatFellBehindKeepsWhatItHadThroughARecovery(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	_, _, far := s.cast()
	events := s.saveMany(1)
	s.RunUntil(2*timing.CheckpointAfter, func() bool { return far.Disk.IntactCheckpoint(0) == 1 })
	events = append(events, s.saveMany(2)...)
	s.Run(time.Second)
	s.leaveBehind(far)
	s.closeEpochs(8)
	s.Run(2 * timing.CheckpointAfter)
	s.expect(far.Disk.IntactCheckpoint(0) == 1, "its checkpoint has the events")
	s.expectList(s.promote(far), events...)
}

func TestAHomeThatCannotReplayStatesOnlyItsCheckpointsTime(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	_, _, far := s.cast()
	s.save("saved")
	s.RunUntil(2*timing.CheckpointAfter, func() bool { return far.Disk.IntactCheckpoint(0) == 1 })
	s.Run(3 * time.Second)
	s.save("unsaved")
	acknowledged := s.Now()
	s.Run(3 * time.Second)
	s.leaveBehind(far)
	s.closeEpochs(8)
	s.forgetEpochsEarly()
	s.until(func() bool { return far.Map().Shards[0].Start() > 1 })
	s.expect(far.Disk.IntactCheckpoint(0) == 1, "it has a newer checkpoint")
	behind := far.Status().Shards[0].BehindMs
	s.expect(behind != nil, "it states no time")
	s.expect(time.Duration(*behind)*time.Millisecond >= s.Now()-acknowledged, "it says %d ms, %v after a write that a recovery would lack", *behind, s.Now()-acknowledged)
	s.expectList(s.promote(far), "saved")
}

func TestArchivedEventsOfForgottenEpochsOutlastEveryHome(t *testing.T) {
	for name, unarchived := range map[string]int{"all are archived": 0, "the last are not": 7} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, archiving(0))
			events := s.closeEpochs(8)
			s.until(func() bool { return s.archived() >= s.logEnd() })
			s.Bucket.Down = true
			if s.closeEpochs(unarchived); unarchived > 0 {
				s.forgetEpochsEarly()
			}
			s.untilEpochsForgotten()
			s.WaiveLost()
			replaceDisks(s.Replicas(0)...)
			s.Bucket.Down = false
			s.acceptUntilServed()
			entries, _ := s.readPastLosses(orders, true)
			s.expectList(payloads(entries), events...)
		})
	}
}

// leapAndIdle leaves shard 0 with a skip, a leap and several empty epochs after its last record.
func (s *story) leapAndIdle() {
	s.closeEpoch()
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.startAll()
	s.Settle()
	s.expect(s.Map().HasLeaps(), "the shard has not leapt")
	for range 6 {
		s.closeEpoch()
	}
}

func TestAnArchiveLacksNothingOfAShardThatIsIdleSinceALeap(t *testing.T) {
	for name, events := range map[string][]string{"it has an event": {"only"}, "it never had one": nil} {
		for how, forget := range map[string]func(*story){
			"": func(s *story) { s.Run(2 * timing.CheckpointAfter) }, ", and the map has forgotten": (*story).forgetEpochsEarly,
		} {
			t.Run(name+how, func(t *testing.T) {
				s := begin(t, archiving(0))
				s.save(events...)
				s.until(func() bool { return s.archived() >= s.logEnd() })
				s.leapAndIdle()
				forget(s)
				s.finishArchive()
				s.expectList(s.expectOpenEnded(0), events...)
			})
		}
	}
}

// The writer is kept from telling the map again, so the snapshot is as one of 0.5.0.
func TestASnapshotThatHasForgottenTheSkipsBeforeALeapShowsNoLoss(t *testing.T) {
	s := begin(t, archiving(0))
	s.leapAndIdle()
	for s.Writer(0) == s.Leader() {
		leader := s.Leader()
		leader.Stop()
		s.Run(3 * time.Second)
		leader.Start()
		s.Settle()
	}
	s.Drop(func(m sim.Message) bool {
		return slices.ContainsFunc(m.Proposals, func(p peer.Proposal) bool { return p.Command.Recall != nil })
	})
	s.forgetEpochsEarly()
	s.keepLong("other/") // That has a snapshot saved.
	s.Run(10 * time.Second)
	s.expect(len(s.Map().Shards[0].Past) == 0, "the map has the epochs again")
	s.expectList(s.expectOpenEnded(1))
}

func TestAPageThatEndsInsideALeapGivesACursorThatGoesOn(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	s.leapAndIdle()
	s.save("after")
	whole, leap := &api.Filter{Kind: api.Filter_SHARD}, s.Map().Shards[0].Leaps[0].Offsets
	first := s.client.Scan(0, &api.Scan{Filter: whole, To: new(uint64(leap.From+leap.To) / 2)}).Must().Response
	second := s.client.Scan(0, &api.Scan{Filter: whole, From: &first.Next, History: &first.History}).Must().Response
	s.expectList(payloads(slices.Concat(first.Entries, second.Entries)), "before", "after")
}
