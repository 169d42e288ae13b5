package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about whose records count towards --max-bytes. The checkers judge every trim as well.

// appendRounds saves events in every shard at once. A third of the shards get larger ones.
func (s *story) appendRounds(rounds int) {
	s.t.Helper()
	for range rounds {
		var appends []*sim.Op
		for shard := range s.Map().Shards {
			appends = append(appends, s.client.Append(s.NameIn(record.ShardID(shard)), strings.Repeat(".", 200+shard%3/2*200)+s.client.Unique()))
		}
		for _, op := range appends {
			op.Must()
		}
		s.Run(20 * time.Millisecond)
	}
	s.Run(3 * time.Second) // Until the horizons have moved.
}

func (s *story) horizons() (horizons []record.Offset) {
	for _, shard := range s.Map().Shards {
		horizons = append(horizons, shard.Aged)
	}
	return horizons
}

// The stand-in is a home of a busy shard, so its own history is short.
func TestAStandInAtItsLimitDropsItsCopyAndNotTheHomes(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Shards: 4, MaxBytes: 20_000})
	writer, a, home := s.cast()
	standIn := s.Others(writer, a, home)[0]
	for _, n := range s.Others(standIn) {
		n.Volume.MaxBytes = 0
	}
	home.Kill()
	s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })
	quiet, epoch := s.NameIn(0), s.Epoch(0)
	s.client.Append(quiet, "old").Must()

	// While the home lacks the record, the stand-in has its third copy.
	fill := func() {
		for range 50 {
			s.client.Append(s.NameIn(1), s.client.Unique()+strings.Repeat(".", 480)).Must()
		}
		s.Run(5 * time.Second)
	}
	repair := s.Drop(all(to(home), fetched))
	home.Start()
	s.until(func() bool { return !slices.Contains(s.Replicas(0), standIn) })
	fill()
	s.expect(s.Map().Shards[1].Horizon > 0, "the limit has not been reached")
	s.expect(s.tail(standIn, epoch) > 0, "the stand-in has dropped a third copy")

	repair.Discard()
	fill()
	s.expect(s.tail(standIn, epoch) == 0, "the stand-in's copy still takes room")
	s.expectList(s.client.Read(quiet), "old")

	// As a home, it needs the record again.
	home.Crash()
	s.remove(home)
	standIn.Volume.MaxBytes = 0
	s.AwaitCleanStatus()
	s.expect(s.tail(standIn, epoch) > 0, "the new home lacks the record")
}

func TestALongProbationDoesNotKeepAStandInBeyondItsLimit(t *testing.T) {
	const limit = 20_000
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: limit})
	writer, a, home := s.cast()
	standIn := s.Others(writer, a, home)[0]
	standIn.Volume.MaxBytes = limit / 4
	s.driveOut(home, 5)

	for range 100 {
		s.client.Append(orders, s.client.Unique()+strings.Repeat(".", 480)).Must()
		s.Run(150 * time.Millisecond)
	}
	bytes := standIn.Status().DiskBytes
	s.expect(bytes <= limit/4, "the stand-in's log has %d bytes, and its limit is %d", bytes, limit/4)
}

func TestAStandInKeepsToItsLimitWhileAHomeIsDown(t *testing.T) {
	if knownbug.Expect(t, "stand-in-for-an-absent-home", `the stand-in's log has \d+ bytes`) {
		return
	}
	const limit = 20_000
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: limit})
	writer, a, home := s.cast()
	standIn := s.Others(writer, a, home)[0]
	standIn.Volume.MaxBytes = limit / 4
	home.Kill()
	s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })

	for range 100 {
		s.client.Append(orders, s.client.Unique()+strings.Repeat(".", 480)).Must()
		s.Run(150 * time.Millisecond)
	}
	bytes := standIn.Status().DiskBytes
	s.expect(bytes <= limit/4*5/4, "the stand-in's log has %d bytes, and its limit is %d", bytes, limit/4)
}

// Repair remembers which records it has found on the disk.
func TestAFormerHomeCopiesAgainWhatItHasReleased(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: 20_000, Tuning: node.Tuning{AwayAfter: 2 * time.Second}})
	absent, a, b := s.cast()
	spare, epoch := s.Others(absent, a, b)[0], s.Epoch(0)
	events := s.saveMany(5)
	absent.Stop()
	s.until(func() bool { return s.tail(spare, epoch) == 5 })
	s.Run(time.Second)
	absent.Start()
	s.Settle()

	spare.Volume.MaxBytes = 1
	s.until(func() bool { return s.tail(spare, epoch) == 0 })
	spare.Volume.MaxBytes = 0
	absent.Stop()
	s.until(func() bool { return s.tail(spare, epoch) == 5 })
	s.end(events...)
}

func TestAReleaseIsTakenBackIfAHomeLosesTheRecords(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: 20_000})
	writer, a, home := s.cast()
	standIn := s.Others(writer, a, home)[0]
	home.Kill()
	s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })
	events, epoch := s.saveMany(5), s.Epoch(0)
	home.Start()
	s.SettleAfterProbation()
	standIn.Volume.MaxBytes, standIn.Volume.PutsOffDrops = 1, true
	s.Run(5 * time.Second)

	repair := s.Drop(all(to(home), fetched))
	home.Disk.DamageRuns(s.Rand, 1)
	home.Disk.Scrub()
	s.Run(10 * time.Second)
	standIn.Volume.PutsOffDrops = false
	s.Run(5 * time.Second)
	s.expect(standIn.Disk.Intact(0, epoch).Count() == 5, "the stand-in has dropped a third copy")

	repair.Discard()
	s.until(func() bool { return s.tail(standIn, epoch) == 0 })
	s.end(events...)
}

// standInOnce has the fourth node stand in for a home for five events, and returns it and their epoch.
func (s *story) standInOnce() (*sim.Node, record.Epoch) {
	s.t.Helper()
	writer, a, home := s.cast()
	standIn := s.Others(writer, a, home)[0]
	home.Kill()
	s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })
	s.saveMany(5)
	epoch := s.Epoch(0)
	home.Start()
	s.SettleAfterProbation()
	return standIn, epoch
}

// It is the checkers that judge this.
func TestAStandInFarBelowItsLimitKeepsItsCopy(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: 20_000})
	s.standInOnce()
	s.Run(5 * time.Second)
}

func TestAStandInThatWasPausedDoesNotActOnOldAnswers(t *testing.T) {
	t.Run("it reads them as it wakes", func(t *testing.T) { pauseAStandInThatHasAsked(t, false) })
	t.Run("it has asked again by then", func(t *testing.T) { pauseAStandInThatHasAsked(t, true) })
}

func pauseAStandInThatHasAsked(t *testing.T, asksAgain bool) {
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: 20_000})
	standIn, epoch := s.standInOnce()
	answers := s.Hold(func(m sim.Message) bool { return len(m.HistoryHeld) > 0 })
	standIn.Volume.MaxBytes = 1
	s.until(func() bool { return len(answers.Caught) == 3 })
	standIn.Pause()
	if !asksAgain {
		answers.Release()
	}

	_, _, home := s.cast()
	s.Drop(all(to(home), fetched))
	home.Disk.DamageRuns(s.Rand, 1)
	home.Disk.Scrub()
	s.Run(10 * time.Second)
	standIn.Resume()
	if asksAgain {
		s.until(func() bool { return len(answers.Caught) > 3 })
		answers.Release()
	}
	s.Run(5 * time.Second)
	s.expect(standIn.Disk.Intact(0, epoch).Count() == 5, "the stand-in has dropped a third copy")
}

// A new boot has a new clock, on which the time of an old question may look recent.
func TestAStandInThatHasRestartedDoesNotActOnOldAnswers(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, MaxBytes: 20_000})
	standIn, epoch := s.standInOnce()
	answers := s.Hold(func(m sim.Message) bool { return len(m.HistoryHeld) > 0 })
	standIn.Volume.MaxBytes = 1
	s.until(func() bool { return len(answers.Caught) == 3 })

	_, _, home := s.cast()
	s.Drop(all(to(home), fetched))
	home.Disk.DamageRuns(s.Rand, 1)
	home.Disk.Scrub()
	old := slices.Clone(answers.Caught)
	for range 10 { // Each boot's clock starts anywhere.
		standIn.Kill()
		s.Run(10 * time.Second)
		standIn.Start()
		caught := len(answers.Caught)
		s.until(func() bool { return len(answers.Caught) > caught })
		for _, m := range old {
			s.Deliver(m)
		}
		s.Run(5 * time.Second)
		s.expect(standIn.Disk.Intact(0, epoch).Count() == 5, "the stand-in has dropped a third copy")
	}
}
