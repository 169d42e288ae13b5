package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// twoBadDisks gives a story a second bad disk, first as an empty one, and then as one that is damaged like the first.
func twoBadDisks(t *testing.T, damage func(*story, *sim.Node), play func(s *story, spoil func(first, second *sim.Node))) {
	for name, wiped := range map[string]bool{"the second is empty": true, "both are damaged": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			play(s, func(first, second *sim.Node) {
				s.WaiveLost()
				first.Crash()
				if damage(s, first); wiped {
					second.Wipe()
				} else {
					second.Crash()
					damage(s, second)
				}
				first.Start()
				second.Start()
			})
		})
	}
}

func TestVotersThatHaveLostTheirRaftLogsDoNotGoOnFromAnOldMap(t *testing.T) {
	loseRaftLog := func(_ *story, n *sim.Node) { n.Disk.DamageRaftLog(1 << 20) }
	twoBadDisks(t, loseRaftLog, func(s *story, spoil func(first, second *sim.Node)) {
		writer, a, stale := s.cast()
		s.save("everywhere")
		s.Run(50 * time.Millisecond)
		s.closeWithout(stale)
		last := s.client.Append(orders, "lost").Must().Response
		spoil(writer, a)
		s.Heal()
		s.expectStopped()
		writer.Restart() // Its log has a map again, but not the entries that it lost.
		s.expectStopped()
		s.untilSaid(noQuorum, "don't wipe")

		s.recover()
		next := s.client.Append(orders, "after").Must().Response
		s.expect(next.Epoch > last.Epoch && next.Offset > last.Offset, "%v came after %v", next, last)
		s.Settle()
		entries, gaps := s.readPastLosses(orders, false)
		s.expectList(payloads(entries), "everywhere", "after")
		s.expect(gaps == 1, "a reader met %d losses", gaps)
		entries, _ = s.readPastLosses(orders, true)
		s.expectList(payloads(entries), "everywhere", "lost", "after")
	})
}

func TestARebuildKeepsAnEpochThatBeganJustBeforeThePowerFailed(t *testing.T) {
	s, entries := rebuildAfterANewEpoch(t, 100*time.Millisecond)
	s.expect(!entries[1].Unsure, `"new" was acknowledged, and is unsure`)
}

// The surviving voter has yet to save that the close is committed, so the epoch's events may be unsure.
func TestARebuildKeepsAnEpochThatBeganAsThePowerFailed(t *testing.T) {
	s, kept := rebuildAfterANewEpoch(t, 0)
	s.expect(!kept[0].Unsure, "an event of the closed epoch is unsure")
	sure, gaps := s.readPastLosses(orders, false)
	s.expect(len(sure) == len(kept) || gaps > 0, "an ordinary read skipped %d events, and met no loss", len(kept)-len(sure))
}

// rebuildAfterANewEpoch cuts the power some time after an epoch's first writes, and leaves one Raft log.
// It wants every event kept, sure or not, and returns them.
func rebuildAfterANewEpoch(t *testing.T, wait time.Duration) (*story, []*api.Entry) {
	s := begin(t, sim.Config{})
	s.save("old")
	epoch := s.Epoch(0)
	s.Seal(0)
	s.untilClosed(epoch)
	s.save("new")
	s.save("last")
	s.Run(wait)
	s.WaiveLost()
	for i, n := range s.Nodes {
		if n.Crash(); i > 0 {
			n.Disk.DamageRaftLog(1 << 20)
		}
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
	entries, _ := s.readPastLosses(orders, true)
	s.expectList(payloads(entries), "old", "new", "last")
	return s, entries
}

func TestARebuildKeepsTheEventsOfAnEpochThatItsMapLacks(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, stale := s.cast()
	s.save("everywhere")
	s.Run(50 * time.Millisecond)
	s.closeWithout(stale)
	was := s.client.Append(orders, "intact").Must().Response
	s.WaiveLost()
	for _, n := range []*sim.Node{writer, a} {
		n.Crash()
		n.Disk.DamageRaftLog(1 << 20)
	}
	writer.Start()
	a.Start()
	s.Heal()
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
	entries, _ := s.readPastLosses(orders, true)
	s.expect(len(entries) == 2, "it is on two disks, and can't be read")
	kept := entries[1]
	s.expect(kept.Unsure && kept.Epoch == was.Epoch && kept.Offset == was.Offset, "%v is kept as %v", was, kept)
}

func TestAnEpochWhoseLastRecordIsDamagedOnItsTwoDisksEndsOnlyAsALoss(t *testing.T) {
	damageLast := func(s *story, n *sim.Node) {
		n.Disk.DamageRun(0, 1, 1)
		n.Disk.Scrub()
	}
	twoBadDisks(t, damageLast, func(s *story, spoil func(first, second *sim.Node)) {
		writer, a, third := s.cast()
		s.save("everywhere")
		s.Run(50 * time.Millisecond)
		third.Crash()
		last := s.client.Append(orders, "lost").Must().Response
		s.expect(last.Epoch == 1 && last.Offset == 1, "it went to %v", last)
		spoil(writer, a)
		third.Start()
		s.expectStopped()
		s.untilSaid("too many disks of epoch 1 are lost or damaged")

		s.acceptLoss()
		next := s.client.Append(orders, "after").Must().Response
		s.expect(next.Offset > last.Offset, "%v came after %v", next, last)
		s.Settle()
		_, gaps := s.readPastLosses(orders, true)
		s.expect(gaps == 1, "a reader met %d losses", gaps)
	})
}

// The lost record is the epoch's last, and no checkpoint or mark has passed it yet.
func TestAnAcceptedLossIsNeitherReportedAgainNorWrittenOverAfterARestart(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	s.save("first")
	s.Run(5 * time.Second)
	s.save("lost")
	s.Run(time.Second)
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), 1)
		n.Disk.Scrub()
	}
	s.untilSaid("every copy of offsets 1 to 1 is gone")
	s.acceptLoss()
	s.RunUntil(5*time.Second, func() bool { return len(s.StatusProblems()) == 0 })
	for _, n := range s.Nodes {
		n.Crash()
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	next := s.client.Append(orders, "next").Must().Response
	// One record before it, the writer leaves its fork.
	written := s.Map().Shards[0].Skipped.Gaps(record.Range{To: record.Offset(next.Offset)}).Count()
	s.expect(written == 3, "it went on at %d, after %d records", next.Offset, written)
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "first", "next")
}

// Damage that status had left out would count against the next bad disk.
func TestStatusListsADiskUntilItsDamageIsForgotten(t *testing.T) {
	s := begin(t, sim.Config{})
	n := s.Nodes[0]
	s.save("first")
	s.Settle()
	n.Disk.DamageRun(0, s.Epoch(0), 0)
	n.Disk.Scrub()
	s.until(func() bool {
		status := n.Status()
		s.expect(!status.DiskDamaged || len(status.Problems) > 0, "it lists no problem")
		return !status.DiskDamaged
	})
}

func TestWhatARebuildFindsIsNeitherListedNorWatched(t *testing.T) {
	loseRaftLog := func(_ *story, n *sim.Node) { n.Disk.DamageRaftLog(1 << 20) }
	twoBadDisks(t, loseRaftLog, func(s *story, spoil func(first, second *sim.Node)) {
		writer, a, stale := s.cast()
		s.save("everywhere")
		s.Run(50 * time.Millisecond)
		w := s.NewClientOf(stale).Watch(sim.Stream(orders))
		s.Run(50 * time.Millisecond)
		s.closeWithout(stale)
		s.save("found")
		first := s.client.Register(billing, "a", time.Hour).Must().Response
		spoil(writer, a)
		s.Heal()
		s.untilSaid(noQuorum)
		s.recover()
		s.save("after")

		listed := s.client.Lookup(0, sim.Service(billing), 0).Must().Response.Snapshot
		s.expect(len(listed) == 0, "%d instances are listed", len(listed))
		second := s.client.Register(billing, "a", ttl).Must().Response
		s.expect(second.Offset > first.Offset, "%v came after %v", second, first)
		s.until(func() bool { return slices.Contains(w.Events(), "after") })
		s.expect(w.Resyncs > 0 && !slices.Contains(w.Events(), "found"), "the watcher got %q and %d resyncs", w.Events(), w.Resyncs)
	})
}

// The farewell tells of entries that only the two bad disks had.
func TestAFarewellThatNoLogMakesGoodExcusesNoSecondBadDisk(t *testing.T) {
	for _, first := range []string{"blank", "old"} {
		for _, second := range []string{"blank", "empty"} {
			t.Run(first+" and "+second, func(t *testing.T) {
				s := begin(t, sim.Config{})
				third, stopped, keeper := s.castVoters()
				s.save("everywhere")
				s.Run(50 * time.Millisecond)
				old := stopped.Disk.Clone()
				s.closeWithout(keeper)
				last := s.client.Append(orders, "lost").Must().Response
				third.Crash()
				s.Heal()
				s.keepStale(keeper)
				s.Run(time.Second)
				stopped.Stop()

				s.WaiveLost()
				if first == "old" {
					stopped.Disk = old
				} else {
					stopped.Disk.DamageRaftLog(1 << 20)
				}
				if second == "empty" {
					third.Wipe()
				} else {
					third.Disk.DamageRaftLog(1 << 20)
				}
				s.Heal()
				stopped.Start()
				third.Start()
				s.expectStopped()
				s.expectReached(coverage.FarewellShowedOldDisk)
				s.untilSaid(noQuorum)

				s.recover()
				next := s.client.Append(orders, "after").Must().Response
				s.expect(next.Epoch > last.Epoch && next.Offset > last.Offset, "%v came after %v", next, last)
				s.Settle()
			})
		}
	}
}

// The keeper gives the farewell to one boot only.
func TestAnOldCopyRemembersWhatItsFarewellSaidItLacks(t *testing.T) {
	for _, second := range []string{"blank", "empty"} {
		t.Run("the second is "+second, func(t *testing.T) {
			s := begin(t, sim.Config{})
			third, stopped, keeper := s.castVoters()
			s.save("everywhere")
			s.Run(50 * time.Millisecond)
			old := stopped.Disk.Clone()
			s.closeWithout(keeper)
			last := s.client.Append(orders, "lost").Must().Response
			third.Crash()
			s.Heal()
			s.keepStale(keeper)
			s.Run(time.Second)
			stopped.Stop()

			s.WaiveLost()
			if stopped.Disk = old; second == "empty" {
				third.Wipe()
			} else {
				third.Disk.DamageRaftLog(1 << 20)
			}
			s.Heal()
			stopped.Start()
			third.Start()
			s.untilSaid(noQuorum)
			for range 2 {
				stopped.Restart()
				s.expectStopped()
				s.untilSaid(noQuorum)
			}

			s.recover()
			next := s.client.Append(orders, "after").Must().Response
			s.expect(next.Epoch > last.Epoch && next.Offset > last.Offset, "%v came after %v", next, last)
			stopped.Restart()
			s.Settle()
		})
	}
}

func TestAnOldCopyThatRestartsNeedsNoRebuildIfTheKeeperHasItsEntries(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, keeper := s.castVoters()
	s.save("everywhere")
	s.Run(50 * time.Millisecond)
	old := stopped.Disk.Clone()
	third.Crash()
	s.save("on two")
	s.Run(time.Second)
	stopped.Stop()
	s.WaiveLost()
	stopped.Disk = old
	third.Disk.DamageRaftLog(1 << 20)
	s.keepStale(stopped)
	stopped.Start()
	s.Run(time.Second)
	s.expectReached(coverage.FarewellShowedOldDisk)
	stopped.Crash()
	s.Heal()
	s.Drop(all(to(stopped), func(m sim.Message) bool {
		if m.RaftStatus != nil {
			m.RaftStatus.Map = nil // A map would take the place of its entries, and it would be blank for that.
		}
		return false
	}))
	stopped.Start()
	third.Start()
	s.Run(5 * time.Second)
	problems := strings.Join(keeper.Status().Problems, "; ")
	s.expect(s.Leader() != nil && !strings.Contains(problems, "quorum"), "the store has not gone on: %s", problems)
}

func TestTwoDamagedDisksWhoseRaftLogsWereJustCompactedNeedNoRebuild(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{RaftEntries: 1}})
	s.save("first")
	s.Run(5 * time.Second)
	s.WaiveLost()
	for i, n := range s.Nodes {
		if n.Crash(); i < 2 {
			n.Disk.DamageRun(0, 1, 0)
			n.Disk.Scrub()
		}
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.Run(10 * time.Second)
	problems := strings.Join(s.Nodes[2].Status().Problems, "; ")
	s.expect(!strings.Contains(problems, "quorum"), "status says: %s", problems)
}

func TestAFarewellThatTheKeepersLogMakesGoodSparesARebuild(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, _ := s.castVoters()
	third.Crash()
	s.save("on two")
	stopped.Stop()
	stopped.Disk.DamageRaftLog(1 << 20)
	third.Disk.DamageRaftLog(1 << 20)
	stopped.Start()
	third.Start()
	s.save("after")
	s.end("on two", "after")
}
