package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func TestAWriteThatOvertakesALateSealIsKept(t *testing.T) {
	s := beginApart(t, withoutAgreements)
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	call, late := s.strand("late")

	// Everyone gives the writer up. a seals itself, and its seal to b is slow.
	s.Isolate(writer)
	seal := s.Hold(all(from(a), seals))
	seal.Wait()

	// So b can still help the old writer to commit, once they hear each other again.
	s.Mend(writer, b)
	s.deliver(late.Caught, to(b))
	s.expectCode(call, api.Code_OK)
	s.expect(s.Epoch(0) == epoch, "the epoch was closed on one seal")

	seal.Release()
	s.untilClosed(epoch)
	s.expectReached(coverage.Takeover)
	s.end("late")
}

func TestARestartDoesNotUndoASeal(t *testing.T) {
	s := beginApart(t, withoutAgreements)
	writer, a, b := s.cast()
	call, late := s.strand("too late")

	// The followers seal and choose an end, but the epoch store is slow to record it.
	// A close of the writer's own could rightly win with the record, so none gets there.
	s.Drop(all(from(writer), proposals))
	store := s.Hold(proposals)
	s.Drop(all(to(writer), seals))
	s.Cut(writer, b)
	writer.Pause()
	store.Wait()

	// a forgets its seal, and the writer wakes up knowing nothing. b can't seal a anew.
	again := s.Hold(all(from(b), seals))
	a.Restart()
	acknowledged := s.overhear(acks)
	s.deliver(late.Caught, to(a))
	writer.Resume()
	s.Run(200 * time.Millisecond)
	s.expect(len(*acknowledged) == 0 && len(call.Answers) == 0, "a took a record of the epoch that it had sealed")

	store.Release()
	again.Release()
	s.expectCode(call, api.Code_INTERRUPTED)
	s.end()
}

func TestASealWaitsForTheWritesQueuedBeforeIt(t *testing.T) {
	s := beginApart(t, withoutAgreements)
	writer, a, _ := s.cast()
	epoch := s.Epoch(0)
	s.loseSharedTails()
	call, held := s.strand("queued")
	a.StallDisk()
	s.deliver(held.Caught, to(a))

	answered, acknowledged := s.overhear(all(from(a), sealAnswers)), s.overhear(acks)
	asked := s.overhear(all(to(a), seals))
	writer.Pause()
	s.until(func() bool { return len(*asked) > 0 })
	s.Run(50 * time.Millisecond)
	s.expect(len(*answered) == 0 && s.Epoch(0) == epoch, "a told its tail before its disk had it")

	// The record now counts towards the tail, and no longer towards a commit.
	a.ResumeDisk()
	s.untilClosed(epoch)
	s.expect(len(*acknowledged) == 0, "a acknowledged a record after it was sealed")
	s.expectReached(coverage.TailCopied)

	writer.Resume()
	s.expectCode(call, api.Code_OK)
	s.end("queued")
}

func TestOfTwoRivalRecoveriesOnlyOneEndCounts(t *testing.T) {
	for winner, want := range map[string][]string{"the longer tail": {"contested"}, "the shorter tail": nil} {
		t.Run(winner, func(t *testing.T) {
			s := beginApart(t, withoutAgreements)
			writer, a, b := s.cast()
			epoch := s.Epoch(0)
			s.strand("contested")

			// The writer recovers from its own tail, and the followers from theirs.
			closes := s.Hold(proposals)
			s.Cut(writer, a)
			s.Cut(writer, b)
			endsAt := func(end int) match {
				return func(m sim.Message) bool {
					c := m.Proposals[0].Command.Closes
					return len(c) > 0 && c[0].End == record.Offset(end)
				}
			}
			s.until(func() bool {
				return slices.ContainsFunc(closes.Caught, endsAt(0)) && slices.ContainsFunc(closes.Caught, endsAt(1))
			})

			s.deliver(closes.Caught, endsAt(len(want)))
			s.untilClosed(epoch)
			closes.Release()
			s.Run(time.Second)
			s.expectReached(coverage.RivalClosed)
			s.end(want...)
		})
	}
}

func TestAnEpochThatWasTrimmedAwayStillEndsInItsPlace(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second, Tuning: withoutHeads})
	s.saveMany(5)
	s.untilTrimmed()

	// Restarted, the replicas have only their checkpoints to tell by.
	epoch := s.Epoch(0)
	for _, n := range s.Nodes {
		s.expect(s.tail(n, epoch) == 0, "%v still has records", n)
		n.Crash()
		n.Start()
	}
	offset := s.client.Append(orders, "sixth").Must().Response.Offset
	leap := s.Map().Shards[0].Leaps[0].Offsets
	s.expect(leap.From == 5 && record.Offset(offset) == leap.To, "the sixth event is at offset %d, after the leap %v", offset, leap)
	s.expectReached(coverage.HeardEveryone, coverage.CheckpointLoaded)
}

func TestRecoveryDoesNotWaitForAWriterThatHangs(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	s.Writer(0).Pause()
	s.save("after")
	s.expectReached(coverage.Takeover)
	s.end("before", "after")
}

func TestSilenceIsNotAnEmptyTail(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	s.Drop(all(to(a), records))
	s.save("not on a")

	writer.Crash()
	b.Pause()
	s.Run(10 * time.Second)
	s.expect(s.Epoch(0) == epoch, "a closed the epoch alone")
	s.untilSaid("waiting for", b.Addr)

	b.Resume()
	s.untilClosed(epoch)
	s.end("not on a")
}

func TestRecordsPastTheEndAreNeverRead(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	_, held := s.strand("dropped")
	writer.Crash()
	held.Discard()
	offset := s.client.Append(orders, "kept").Must().Response.Offset
	s.untilClosed(epoch)
	s.expect(offset == uint64(s.Map().Shards[0].Open().Skipped), "the next epoch began at %d", offset)

	// The old writer comes back with a record past the end, and writes again.
	s.end("kept")
	s.expect(s.Writer(0) == writer && s.tail(writer, epoch) == 1, "the dropped record is not on the writer's disk")
}

func TestQuickFailoversThroughEmptyEpochsLoseNothing(t *testing.T) {
	s := beginApart(t, sim.Config{})
	first := s.Epoch(0)

	// The followers sync the record, and never hear that it is committed.
	news := s.Drop(func(m sim.Message) bool { return records(m) && m.Replicates[0].Commit > 0 })
	s.save("acknowledged")
	news.Wait()

	// Each writer dies the moment that it is named.
	for range 5 {
		epoch := s.Epoch(0)
		s.Writer(0).Restart()
		s.untilClosed(epoch)
	}
	s.expect(s.Epoch(0) >= first+5 && s.recordsInClosedEpochs() == 1, "the epochs were not empty")
	s.end("acknowledged")
}

func TestWritersThatStayDeadUntilTheirEmptyEpochsCloseLoseNothing(t *testing.T) {
	s := beginApart(t, sim.Config{})
	news := s.Drop(func(m sim.Message) bool { return records(m) && m.Replicates[0].Commit > 0 })
	s.save("acknowledged")
	news.Wait()

	for range 5 {
		writer, epoch := s.Writer(0), s.Epoch(0)
		writer.Kill()
		s.untilClosed(epoch)
		writer.Start()
		// Killing a second voter any sooner would be rule 8's wait.
		s.until(func() bool { return writer.Status().Ready })
	}
	s.expect(s.recordsInClosedEpochs() == 1, "the epochs were not empty")
	s.end("acknowledged")
}

func TestAWriterDeposedBeforeItsAnswerAgreesWithItsSuccessor(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	held := s.Hold(acks)
	first := s.Dial(writer).Send(write(7, "once"))
	s.until(func() bool { return len(held.Caught) == 2 })
	held.Discard()
	s.Isolate(writer)
	s.untilClosed(epoch)

	retry := write(7, "once")
	retry.Epoch = uint64(s.Epoch(0))
	second := s.Dial(s.Writer(0)).Send(retry).Wait()
	s.expectReached(coverage.RetryRemembered)

	s.deliver(held.Caught, anything)
	s.expectCode(first, api.Code_OK)
	s.expect(first.Wait().Offset == second.Offset && first.Wait().Epoch == second.Epoch, "answered %v and %v", first.Wait(), second)
	s.end("once")
}

func TestAHalfFinishedTakeoverTakesNoWrite(t *testing.T) {
	s := beginApart(t, withoutAgreements)
	writer, a, b := s.cast()
	writer.Crash()
	s.Drop(proposals).Wait()

	s.expectCode(s.offer(a, "to a"), api.Code_MOVED)
	s.expectCode(s.offer(b, "to b"), api.Code_MOVED)
	s.end()
}

func TestAWriterCannotReviveAnEpochThatTheMapHasForgotten(t *testing.T) {
	s := beginApart(t, sim.Config{})
	sleeper, empty := s.Writer(0), s.Epoch(0)
	sleeper.Pause()
	s.Drop(func(m sim.Message) bool { return m.To == sleeper && !acks(m) && len(m.Deposed) == 0 })
	s.untilClosed(empty)
	s.save("new")
	s.until(func() bool { return !slices.Contains(s.Replicas(0), sleeper) })

	for remembered := true; remembered; _, _, remembered = s.Map().Shards[0].Segment(empty) {
		epoch := s.Epoch(0)
		s.Writer(0).Restart()
		s.untilClosed(epoch)
		s.Run(time.Second)
	}

	call := s.offer(sleeper, "old")
	sleeper.Resume()
	s.Run(time.Second)
	s.expectReached(coverage.WriterToldSealed)
	s.Heal()
	s.expect(call.Wait().Code != api.Code_OK, "the old writer acknowledged a write")
	s.end("new")
}

func TestAnOpenSegmentIsReadOnlyAsFarAsItIsCommitted(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	s.save("committed")
	s.Run(50 * time.Millisecond)

	writer.StallDisk()
	s.Drop(all(to(b), records))
	s.offer(writer, "only on a")
	s.until(func() bool { return s.tail(a, epoch) == 2 })

	for _, n := range []*sim.Node{writer, a} {
		page := s.Dial(n).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait()
		s.expectList(payloads(page.Entries), "committed")
	}
}

// The model of recovery found this: recovery/mutant/first-reply-kept.
func TestACopyThatWasCutShortIsNotTakenForDamage(t *testing.T) {
	s := beginApart(t, sim.Config{Tuning: node.Tuning{PageRecords: 1}})
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	s.Drop(records)
	s.strand("first")
	s.strand("second")
	s.Drop(proposals)

	// The followers' recoveries hear that a has nothing, and wait for the writer.
	s.Drop(all(from(writer), sealAnswers))
	copies := s.Hold(copyOrders)
	answered := s.overhear(all(from(a), to(b), sealAnswers))
	writer.Reboot()
	b.Reboot()
	s.until(func() bool { return len(*answered) > 0 && len(copies.Caught) > 0 })

	// The writer's own recovery gets only the first record to a. It starts again,
	// and since two disks now have that one, it gets only the second to b.
	s.Drop(func(m sim.Message) bool {
		return m.From == a && len(m.Fetches) > 0 && m.Fetches[0].Query.Range.From == 1
	})
	s.deliver(copies.Caught, to(a))
	ofSecond := all(to(b), func(m sim.Message) bool { return m.Copies[0].Range.From == 1 })
	s.until(func() bool { return slices.ContainsFunc(copies.Caught, ofSecond) })
	s.deliver(copies.Caught, ofSecond)
	s.until(func() bool { return s.tail(b, epoch) == 2 })
	s.expect(s.tail(a, epoch) == 1 && b.Disk.Intact(0, epoch)[0].From == 1, "the followers don't have one record each")

	// With a's first answer, b's record would seem to follow a gap, as on a second bad disk.
	writer.Wipe()
	copies.Discard()
	s.Heal()
	writer.Start()
	s.untilClosed(epoch)
	s.Settle()
	s.expectList(s.client.Read(orders), "first", "second")
}

// loseSharedTails makes a recovery fetch what a follower lacks, as it must when a tail is too large to go with a seal.
func (s *story) loseSharedTails() {
	s.Drop(func(m sim.Message) bool {
		m.Tails = nil
		return false
	})
}

func TestATailGoesWithTheSealOrItsAnswer(t *testing.T) {
	for name, follower := range map[string]int{"the first follower is ahead": 1, "the second follower is ahead": 2} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, withoutAgreements)
			replicas, epoch := s.Replicas(0), s.Epoch(0)
			_, held := s.strand("shared")
			s.deliver(held.Caught, to(replicas[follower]))
			s.Run(5 * time.Millisecond)
			s.expect(s.tail(replicas[1], epoch) != s.tail(replicas[2], epoch), "neither follower is ahead")
			noFetches := s.Drop(fetched)
			replicas[0].Crash()
			held.Discard()
			s.untilClosed(epoch)
			s.expect(s.tail(replicas[1], epoch) == s.tail(replicas[2], epoch), "the tail is on only one disk")
			noFetches.Discard()
			s.end("shared")
		})
	}
}
