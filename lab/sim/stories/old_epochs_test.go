package stories

import (
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// closeEpochs closes n epochs of shard 0 with an event after each, and returns the events.
func (s *story) closeEpochs(n int) (events []string) {
	for range n {
		s.closeEpoch()
		events = append(events, s.saveMany(1)...)
	}
	return events
}

func (s *story) closeEpoch() {
	s.t.Helper()
	epoch := s.Epoch(0)
	s.Seal(0)
	s.untilClosed(epoch)
}

// untilEpochsForgotten waits until the map has only the newest few epochs of shard 0.
func (s *story) untilEpochsForgotten() {
	s.t.Helper()
	s.until(func() bool { return len(s.Map().Shards[0].Past) == 0 })
	s.expect(s.Map().Shards[0].Start() > 0, "the map has forgotten nothing")
}

// strandAndCrash leaves a record on the writer's disk that lies past its epoch's end.
func (s *story) strandAndCrash() (events []string) {
	deposed := s.Writer(0)
	events = s.saveMany(1)
	_, held := s.strand("never committed")
	deposed.Crash()
	held.Discard()
	return append(events, s.saveMany(1)...)
}

func TestManyOldEpochsAreRepairedAndHideWhatLiesPastTheirEnds(t *testing.T) {
	s := begin(t, sim.Config{})
	deposed, _, wiped := s.cast()
	events := s.strandAndCrash()
	deposed.Start()
	events = append(events, s.closeEpochs(150)...)
	s.Settle()
	s.untilEpochsForgotten()

	wiped.Wipe()
	s.end(events...)
}

func TestANodeThatReturnsAfterItsEpochIsForgottenHidesWhatLiesPastTheEnd(t *testing.T) {
	s := begin(t, sim.Config{})
	events := append(s.strandAndCrash(), s.closeEpochs(8)...)
	s.forgetEpochsEarly()
	s.end(events...)
}

// The map waits for every replica's checkpoint, so the last good one is enough.
func TestOneCheckpointIsEnoughToReadForgottenEpochs(t *testing.T) {
	s := begin(t, sim.Config{})
	events := s.closeEpochs(8)
	s.untilEpochsForgotten()
	start := s.Map().Shards[0].Start()
	for _, n := range s.Nodes {
		// Sound logs can tell the epochs too, so the read alone would not show this.
		s.expect(n.Disk.IntactCheckpoint(0) >= start, "the map starts at %d, and a checkpoint ends at %d", start, n.Disk.IntactCheckpoint(0))
		n.Crash()
	}
	s.Nodes[0].Disk.DamageCheckpoint(0)
	s.Nodes[1].Disk.GarbleCheckpoint(0)
	s.end(events...)
}

// loseLastForgottenRecord keeps the logs from telling the epochs that the map has forgotten.
func (s *story) loseLastForgottenRecord() {
	s.keepLong("other/") // Without a later change, a node could start from a map that still has them.
	s.Run(time.Second)
	s.crashWithoutLastForgottenRecord()
}

func (s *story) crashWithoutLastForgottenRecord() {
	last := s.Map().Shards[0].Start() - 1
	for _, n := range s.Nodes {
		n.Crash()
		for epoch := range n.Disk.HeldOfShard(0) {
			n.Disk.DamageRun(0, epoch, last)
		}
		n.Disk.Scrub()
	}
}

func TestLosingEveryCheckpointOfForgottenEpochsIsReportedAsALoss(t *testing.T) {
	s := begin(t, sim.Config{})
	events := s.closeEpochs(8)
	s.untilEpochsForgotten()
	kept := events[s.forgottenRecords():]
	s.WaiveLost()
	s.loseLastForgottenRecord()
	for _, n := range s.Nodes {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.untilSaid("too many disks") // The damage also hides where the open epoch ends.
	s.acceptLoss()
	s.untilSaid("every copy", "accept-loss")
	s.acceptLoss()
	kept = append(kept, s.closeEpochs(8)...)
	s.untilEpochsForgotten()
	s.Settle()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), kept...)
}

// The absent node's checkpoint is too old to replay from, but it has the epochs of all before it.
func TestAnOldCheckpointSavesItsRecordsWhenTheNewerOnesAreLost(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, absent := s.cast()
	events := s.saveMany(1)
	s.until(func() bool { return absent.Disk.IntactCheckpoint(0) == 1 })
	absent.Crash()
	events = append(events, s.closeEpochs(8)...)
	s.forgetEpochsEarly()
	kept := slices.Concat(events[:1], events[s.forgottenRecords():])
	s.WaiveLost()
	s.loseLastForgottenRecord()
	for _, n := range []*sim.Node{writer, a} {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.untilSaid("too many disks") // The damage also hides where the open epoch ends.
	s.acceptLoss()
	s.untilSaid("every copy", "accept-loss")
	s.Run(3 * time.Second)
	s.acceptLoss()
	s.Settle()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), kept...)
}

// The nodes crash before they have saved that the change which forgot the epochs is committed.
func TestAMapThatStillHasTheEpochsSavesTheirRecordsWhenCheckpointsAreLost(t *testing.T) {
	for name, keepsOld := range map[string]bool{"all": false, "all but an old one": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			var events []string
			damaged := s.Nodes
			if _, _, absent := s.cast(); keepsOld {
				events, damaged = s.saveMany(1), s.Others(absent)
				s.until(func() bool { return absent.Disk.IntactCheckpoint(0) == 1 })
				absent.Crash()
			}
			events = append(events, s.closeEpochs(8)...)
			if keepsOld {
				s.forgetEpochsEarly()
			}
			s.untilEpochsForgotten()
			start, forgotten := s.Map().Shards[0].Start(), s.forgottenRecords()
			s.WaiveLost()
			s.crashWithoutLastForgottenRecord()
			for _, n := range damaged {
				n.Disk.DamageCheckpoint(0)
			}
			for _, n := range s.Nodes {
				n.Start()
			}
			s.untilSaid("too many disks")
			s.acceptLoss()
			s.Settle()
			entries, _ := s.surviving(orders)
			s.expectList(payloads(entries), slices.Concat(events[:forgotten-1], events[forgotten:])...)
			s.expect(s.Map().Shards[0].Lost.Has(start-1), "no loss stands for the damaged record")
		})
	}
}

// Without one, the node's records are no copy of the shard.
func TestADamagedCheckpointOfForgottenEpochsIsSoonReplaced(t *testing.T) {
	s := begin(t, sim.Config{})
	s.closeEpochs(8)
	s.untilEpochsForgotten()
	_, damaged, _ := s.cast()
	damaged.Disk.DamageCheckpoint(0)
	damaged.Disk.Scrub()
	s.Run(2 * time.Second)
	s.expect(damaged.Disk.IntactCheckpoint(0) >= s.Map().Shards[0].Start(), "%v still has no checkpoint", damaged)
}

// The next epoch gave the stranded record's offset to a newer one, and only the epoch index says so.
func TestRecordsPastAForgottenEndCostNoNewerHistory(t *testing.T) {
	s := begin(t, sim.Config{Shards: 2, MaxBytes: 10_000})
	quiet, busy := s.NameIn(0), s.NameIn(1)
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.strandPastTheEnd(quiet, writer, epoch)

	s.appendLarge(busy, 12)
	var newer []string
	for range 8 {
		newer = append(newer, s.client.Unique())
		s.client.Append(quiet, newer[len(newer)-1]).Must()
		s.closeEpoch()
	}
	s.untilEpochsForgotten()
	s.appendLarge(busy, 12)
	s.Run(40 * time.Second)
	s.expectList(s.client.Read(quiet), newer...)
	s.expect(s.tail(writer, epoch) == 0, "the record past the end still takes room")
}

// appendLarge appends n events of about 500 bytes, and lets the limit on retained bytes act on them.
func (s *story) appendLarge(stream string, n int) {
	s.t.Helper()
	for range n {
		s.client.Append(stream, s.client.Unique()+strings.Repeat(".", 480)).Must()
	}
	s.Run(3 * time.Second)
}

// It is no home and makes no checkpoints, so it must get the epoch index from a peer.
func TestAFormerStandInTrimsRecordsOfForgottenEpochs(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	standIn := s.Others(s.Replicas(0)...)[0]
	_, _, absent := s.cast()
	absent.Crash()
	s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })
	s.appendLarge(orders, 12)
	absent.Start()
	s.until(func() bool { return !slices.Contains(s.Replicas(0), standIn) })
	events := s.closeEpochs(8)
	s.untilEpochsForgotten()
	s.expect(standIn.Disk.IntactCheckpoint(0) < s.Map().Shards[0].Start(), "the stand-in's own checkpoint will do")

	const limit = 2000
	s.expect(standIn.Status().DiskBytes > limit, "the stand-in has too little to trim")
	s.WaiveLost()
	standIn.Volume.MaxBytes = limit
	standIn.Restart()
	s.Run(5 * time.Second)
	s.expect(standIn.Status().DiskBytes <= limit, "%v keeps %d bytes", standIn, standIn.Status().DiskBytes)
	kept := s.client.Read(orders)
	s.expect(len(kept) > len(events), "only %d events are left", len(kept))
}

func TestARetryLearnsTheWriterOfAForgottenEpoch(t *testing.T) {
	s := begin(t, sim.Config{})
	request := write(7, "first")
	first := s.Dial(s.Writer(0)).Send(request).Wait()
	s.closeEpochs(8)
	s.untilEpochsForgotten()
	again := s.Dial(s.Writer(0)).Send(request).Wait()
	s.expect(again.Epoch == first.Epoch && again.Writer == first.Writer && again.WriterBoot == first.WriterBoot, "got %v, and then %v", first, again)
}

// forgottenRecords counts the records whose epochs the map has forgotten.
func (s *story) forgottenRecords() int { return s.recordsBelow(s.Map().Shards[0].Start()) }

func (s *story) recordsInClosedEpochs() int { return s.recordsBelow(s.Map().Shards[0].Open().Start) }

func (s *story) recordsBelow(offset record.Offset) int {
	return sort.Search(len(s.Log(0)), func(i int) bool { return s.Log(0)[i].Offset >= offset })
}
