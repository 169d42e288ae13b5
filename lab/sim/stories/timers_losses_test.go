package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about timers in recoveries, backups and the archive.

// sureEvents reads the stream past its losses.
func (s *story) sureEvents() []string {
	entries, _ := s.readPastLosses(orders, false)
	return payloads(entries)
}

func TestATimerWhoseCancellationWasLostWaitsForTheOperator(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(20*time.Second, orders, "cancelled")
	s.setTimer(20*time.Second, orders, "wanted")
	survivor, _ := s.deposeWith()
	s.NewGatewayOf(s.Writer(0)).Write(sim.TimerCancellation(orders, "cancelled")).Must()
	s.rebuildFrom(survivor)
	s.Run(time.Minute)
	s.expectList(s.sureEvents())
	s.expectOverdue(2, "confirm-recovery")
	s.expectError(s.client.LookupWith(0, request.TimerListing("", "", "", 10, false)), clientcore.ErrLost)
	s.expectList(s.pendingTimers(), "cancelled?", "wanted?")
	s.order(&api.Admin{ConfirmRecovery: s.Map().UnconfirmedRecovery()}) // That says nothing of the state.
	s.Run(time.Second)
	s.expectList(s.sureEvents())

	s.client.Write(sim.TimerCancellation(orders, "cancelled")).Must()
	s.confirmRecovery()
	s.Run(time.Second)
	s.expectList(s.sureEvents(), "wanted")
}

func TestAnUnsureEndLeavesItsTimerPending(t *testing.T) {
	cancellation := sim.TimerCancellation(orders, "t")
	cancellation.Relayed, cancellation.MaxRevision = true, new(uint64(1)) // Its caller has seen the setting.
	for name, end := range map[string]*api.Write{
		"a cancellation": cancellation,
		"a deletion":     {Name: orders, Command: &api.Command{Operation: api.OpDeleteStream}},
		"its event":      nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			var survivor *sim.Node
			if end == nil {
				survivor = s.Writer(0)
				s.strandFiring("t")
				s.Isolate(survivor)
				s.untilClosed(1)
			} else {
				s.setTimer(10*time.Second, orders, "t")
				survivor, _ = s.deposeWith(end)
			}
			s.rebuildFrom(survivor)
			s.expect(len(s.Map().Shards[0].Unsure) > 0, "no record is unsure")
			s.Run(15 * time.Second)
			s.restartEach()
			s.expectList(s.pendingTimers(), "t?")
			s.confirmRecovery()
			s.Run(time.Second)
			s.expectList(s.sureEvents(), "t")
		})
	}
}

func TestAfterAnAcceptedLossNoTimerFiresUntilTheStateIsConfirmed(t *testing.T) {
	s := begin(t, sim.Config{Retention: 10 * time.Second})
	s.client.Register(billing, "old", time.Hour).Must()
	s.untilTrimmed()
	s.client.Write(sim.TimerAfter(orders, "t", 3*time.Second, "t")).Must()
	s.Run(time.Second)
	s.WaiveLost()
	s.damageTheCheckpoints()
	s.acceptUntilServed()
	s.Run(5 * time.Second)
	s.expectOverdue(1, "confirm-recovery")
	s.confirmState()
	s.Run(time.Second)
	s.expect(s.Writer(0).Status().Counters["timers_fired"] == 1, "the timer has not fired")
	s.expectList(s.pendingTimers())
}

func TestNoTimerFiresDuringABackupsCut(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(100*time.Millisecond, orders, "t")
	s.askForCut(s.Writer(0), api.OpBeginCut, api.BackupFormat)
	s.Run(time.Second)
	s.expectList(s.fired(orders))
	s.expect(s.askForCut(s.Writer(0), api.OpEndCut, api.BackupFormat).Revision == 1, "the cut counts as broken")
	s.Run(50 * time.Millisecond)
	s.expectList(s.fired(orders), "t")
}

func TestAnOlderClientCanBackUpOnlyAShardWithoutTimers(t *testing.T) {
	for timers, want := range []api.Code{api.Code_OK, api.Code_INVALID} {
		t.Run(fmt.Sprint(timers), func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.setTimers(time.Hour, orders, timers, "x")
			answer := s.askForCut(s.Writer(0), api.OpBeginCut, api.PlainBackupFormat)
			s.expect(answer.Code == want, "the answer is %v", answer)
		})
	}
}

// archivedTimers returns what a restore from some objects would have.
func (s *story) archivedTimers(objects map[string][]byte) (events, pending []string, _ *backup.Contents) {
	remains, err := salvage.FromArchive(archive.New(&sim.Bucket{Objects: objects}, nil, nil), s.Map().Cluster, 1, 0)
	s.expect(err == nil, "listing the archive: %v", err)
	contents, err := backup.VerifyParts(remains.Parts(), func(*backup.Contents) {})
	s.expect(err == nil, "reading the archive: %v", err)
	for part := range remains.Parts() {
		for _, e := range part.GetPage().GetEvents() {
			if e.Headers[api.TimerHeader] != "" {
				events = append(events, e.Stream)
			}
		}
	}
	for _, t := range contents.Timers {
		pending = append(pending, t.Name)
	}
	return events, pending, contents
}

func TestAFinishedArchiveHasEachTimerAsAnEventOrAsPending(t *testing.T) {
	s := begin(t, archiving(0))
	s.setTimer(0, "fired", "t")
	s.setTimer(time.Hour, "cancelled", "t")
	s.client.Write(sim.TimerCancellation("cancelled", "t")).Must()
	s.setTimer(5*time.Second, "due", "t")
	s.untilFired("fired", 1)
	s.finishArchive()
	s.Run(10 * time.Second)
	s.expectOverdue(1, "archive finish")
	events, pending, _ := s.archivedTimers(s.Bucket.Objects)
	s.expectList(events, "fired")
	s.expectList(pending, "due")
	s.CheckSalvage()
	s.startResuming()
	s.untilResumed()
	s.untilFired("due", 1)
}

// A purged event has lost the field by which it ends its timer.
func TestARestoreAfterAPurgeFiresNoTimerAgain(t *testing.T) {
	s := begin(t, archiving(0))
	s.client.Write(sim.TimerAfter("purged", "t", time.Minute, secret)).Must()
	s.setTimer(day, "pending", "t")
	s.RunUntil(time.Minute, func() bool {
		s.archiveMany(1)
		_, pending, _ := s.archivedTimers(s.withSnapshots(func(string) bool { return true }))
		return len(pending) == 2 && len(s.Bucket.Names(".snapshot")) > 0
	})
	older := s.presentSnapshots()
	s.RunUntil(2*time.Minute, func() bool { return len(s.fired("purged")) > 0 })
	s.archiveMany(2)
	s.client.Trim("purged", uint64(s.logEnd())).Must()
	s.archiveMany(1)
	s.RunUntil(5*time.Minute, func() bool {
		events, _, _ := s.archivedTimers(s.Bucket.Objects)
		return len(events) == 0
	})
	s.Run(time.Minute)

	_, pending, contents := s.archivedTimers(s.Bucket.Objects)
	s.expectList(pending, "pending")
	s.expect(contents.Unaccepted == 0 && !contents.Unconfirmed, "the restore reports a loss: %+v", contents)
	_, pending, contents = s.archivedTimers(s.withOnly(older))
	s.expectList(pending, "pending", "purged")
	s.expect(contents.Unaccepted > 0 && contents.Unconfirmed, "with only a snapshot from before the event, the timer would fire unasked: %+v", contents)
}
