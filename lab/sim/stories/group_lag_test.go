package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// expectLagAfterRetention has a namespace's retention take ten events of a stream, and leave the later ones.
func expectLagAfterRetention(t *testing.T, later ...string) {
	s := beginGroup(t, sim.Config{}, 0, 0)
	s.producer.Lag(s.group) // This has the shard begin.
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "jobs/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 60_000}, Confirm: true})
	end := record.Offset(s.producer.Append(job(0), slices.Repeat([]string{"early"}, 10)...).Must().Response.Offset + 10)
	s.Run(50 * time.Second)
	for _, event := range later {
		s.producer.Append(job(0), event).Must()
	}
	s.RunUntil(50*time.Second, func() bool { return s.Map().Shards[0].Floors().Of([]byte(job(0))) >= end })
	s.Run(time.Second)
	lag := s.producer.Lag(s.group)
	s.expect(lag.Events == uint64(len(later)) && lag.Gaps == 1, "with %d events left, the lag is %v", len(later), lag)
}

func TestAGroupsLagLeavesOutWhatRetentionHasRemoved(t *testing.T) {
	t.Run("all", func(t *testing.T) { expectLagAfterRetention(t) })
	t.Run("some", func(t *testing.T) { expectLagAfterRetention(t, "a", "b") })
}

func TestTheLagOfALongBacklogLeavesOutWhatRetentionHasRemoved(t *testing.T) {
	for _, events := range []int{20, 100} {
		t.Run(fmt.Sprint(events), func(t *testing.T) {
			expectLagAfterRetention(t, slices.Repeat([]string{strings.Repeat("x", 10<<10)}, events)...)
		})
	}
}

func TestARecoveryIsOneGap(t *testing.T) {
	for _, members := range []int{0, 1} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := beginGroup(t, sim.Config{}, 0, members)
			s.producer.Lag(s.group)
			s.appendToAll("a")
			s.Run(time.Second)
			s.loseTheQuorum()
			s.untilSaid(noQuorum)
			s.recover()
			s.appendToAll("b")
			s.Run(10 * time.Second)
			s.confirmRecovery()
			s.confirmLocks()
			s.Run(time.Second)
			lag := s.producer.Lag(s.group)
			s.expect(lag.Gaps == 1, "the lag is %v", lag)
		})
	}
}

// beginOneMember has one member with so many slots, whose every event takes a while.
func beginOneMember(t *testing.T, slots int, each time.Duration) *groupStory {
	s := beginGroup(t, sim.Config{}, 0, 0)
	k := s.NewClient().NewConsumer(s.group)
	k.Concurrency, k.MaxBatch, k.Handle, s.members = slots, 1, takes(each), append(s.members, k)
	k.Start()
	s.Run(time.Second)
	return s
}

// expectSplit takes the times in whole seconds.
func (s *groupStory) expectSplit(running, waiting, runningFor, waitingFor uint64) {
	s.t.Helper()
	lag := s.producer.Lag(s.group)
	got := []uint64{lag.RunningStreams, lag.WaitingStreams, (lag.RunningMs + 500) / 1000, (lag.WaitingMs + 500) / 1000}
	s.expect(slices.Equal(got, []uint64{running, waiting, runningFor, waitingFor}), "the lag is %v", lag)
}

func TestALongTaskRunsAndOnlyThoseWithoutASlotWait(t *testing.T) {
	s := beginOneMember(t, 2, 20*time.Second)
	s.producer.Append(job(0), "task", "signal").Must()
	s.producer.Append(job(1), "task").Must()
	s.Run(5 * time.Second)
	s.expectSplit(2, 0, 5, 0)

	s.producer.Append(job(2), "task").Must()
	s.Run(10 * time.Second)
	s.expectSplit(2, 1, 15, 10)

	s.Run(8 * time.Second) // What has waited is now running.
	s.expectSplit(2, 0, 3, 0)
}

func TestAStreamThatIsAlwaysRunningCanStillBeBehind(t *testing.T) {
	s := beginOneMember(t, 1, 5*time.Second)
	s.producer.Append(job(0), slices.Repeat([]string{"task"}, 10)...).Must()
	s.Run(22 * time.Second)
	s.expectSplit(1, 0, 2, 20)
}

func TestAFailingEventCountsItsWholeWaitButWantsNoSlot(t *testing.T) {
	s := beginOneMember(t, 1, 0)
	s.members[0].Handle, s.members[0].RetryAfter = failsOnPoison, time.Minute
	s.producer.Append(job(0), "poison").Must()
	s.Run(10 * time.Second)
	s.expectSplit(0, 0, 0, 10)
}

func TestARetryThatIsDueWaitsForASlot(t *testing.T) {
	s := beginOneMember(t, 1, 0)
	s.members[0].Handle, s.members[0].RetryAfter = failsOnPoison, 5*time.Second
	s.appendToAll("poison")
	s.Run(time.Second)
	s.members[0].Leave()
	s.Run(time.Second)
	s.expectSplit(0, 0, 0, 2)
	s.Run(4 * time.Second)
	s.expectSplit(0, jobStreams, 0, 6)
}

func TestAParkedEventThatIsRetriedWaitsAndRuns(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 1)
	s.offer("bad", 0)
	s.k.Leave()
	s.retryParked(0)
	s.expectSplit(0, 1, 0, 0)
	s.k.Handle = takes(time.Minute)
	s.k.Start()
	s.Run(5 * time.Second)
	s.expectSplit(1, 0, 5, 0)
}

func TestTheSecondAttemptAtALongTaskDoesNotWait(t *testing.T) {
	s := beginOneMember(t, 1, 0)
	s.members[0].Handle = func(b *clientcore.Batch) (time.Duration, int) {
		return time.Duration(b.Failures) * time.Minute, int(b.Failures)
	}
	s.producer.Append(job(0), "task").Must()
	s.Run(20 * time.Second)
	s.expectSplit(1, 0, 20, 0)
}

func TestALongTasksTimeOutlivesItsWriterAndItsGateway(t *testing.T) {
	s := beginOneMember(t, 1, time.Minute)
	s.producer.Append(job(0), "task", "signal").Must()
	s.Run(10 * time.Second)
	s.Writer(0).Crash()
	s.Run(10 * time.Second)
	s.expectSplit(1, 0, 20, 0)
	s.members[0].Resume()
	s.Run(10 * time.Second)
	s.expectSplit(1, 0, 30, 0)
}
