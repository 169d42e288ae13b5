package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// A failure and its delay belong to one event. They last as long as it does, and no other inherits them.

// A failureStory has one member, which fails every event but "good", and a record of when it tried each.
type failureStory struct {
	*groupStory
	k     *sim.Consumer
	tries map[string][]time.Duration
}

func beginFailures(t *testing.T, config sim.Config, parkAfter uint32) *failureStory {
	s := &failureStory{groupStory: beginGroup(t, config, parkAfter, 1), tries: map[string][]time.Duration{}}
	s.k = s.members[0]
	s.k.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		event := string(b.Entries[0].Data)
		if s.tries[event] = append(s.tries[event], s.Now()); event == "good" || b.Kind == api.Run_GAP {
			return time.Millisecond, 1
		}
		return time.Millisecond, 0
	}
	return s
}

// offer appends an event to the story's one stream, whose failures then ask for a delay.
func (s *failureStory) offer(event string, delay time.Duration) {
	s.k.RetryAfter = delay
	s.producer.Append(job(0), event).Must()
	s.Run(time.Second)
}

func (s *failureStory) retryParked(delay time.Duration) {
	s.k.RetryAfter = delay
	s.producer.Unpark(api.OpRetryParked, s.group, 0).Must()
	s.Run(time.Second)
}

func (s *failureStory) expectTries(event string, want int) {
	s.t.Helper()
	s.expect(len(s.tries[event]) == want, "%q was tried at %v, want %d tries", event, s.tries[event], want)
}

func TestARetriedParkedEventKeepsItsDelayThoughALaterOneWasHandled(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 2)
	s.offer("bad", 0)
	s.offer("good", 0)
	s.retryParked(time.Minute)
	s.Run(50 * time.Second)
	s.expectTries("bad", 3)
	s.Run(10 * time.Second)
	s.expectTries("bad", 4)
}

func TestARetriedParkedEventInheritsNoDelayFromItsParking(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 2)
	s.k.RetryAfter = 2 * time.Second
	s.producer.Append(job(0), "bad").Must()
	s.RunUntil(5*time.Second, func() bool { return len(s.tries["bad"]) == 2 })
	s.Run(200 * time.Millisecond)
	s.retryParked(0)
	s.expectTries("bad", 4)
}

func TestADiscardedEventsDelayHoldsUpNoOther(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 2)
	s.offer("bad", 0)
	s.Run(20 * time.Second)
	s.retryParked(time.Hour)
	s.offer("good", 0)
	s.expectTries("good", 0)
	s.producer.Unpark(api.OpDiscardParked, s.group, 0).Must()
	s.Run(time.Second)
	s.expectTries("good", 1)
}

func TestAParkedEventAndAFailingOneEachKeepTheirOwnDelay(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 2)
	s.offer("parked", 0)
	s.offer("failing", time.Minute)
	s.retryParked(0)
	s.expectTries("parked", 4)
	s.Run(50 * time.Second)
	s.expectTries("failing", 1)
	s.Writer(0).Crash()
	s.Run(5 * time.Second)
	s.expectTries("failing", 1)
	s.Run(5 * time.Second)
	s.expectTries("failing", 2)
}

func TestTheDelayOfAnEventThatIsGoneHoldsUpNoOther(t *testing.T) {
	for name, remove := range map[string]func(*failureStory){
		"retention": func(s *failureStory) {
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "jobs/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 30_000}, Confirm: true})
		},
		"deletion": func(s *failureStory) { s.producer.Delete(job(0), nil).Must() },
	} {
		for _, kind := range []string{"failing", "parked"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				s := beginFailures(t, sim.Config{}, 2)
				if kind == "parked" {
					s.offer("bad", 0)
					s.Run(20 * time.Second)
					s.retryParked(time.Hour)
				} else {
					s.offer("bad", time.Hour)
				}
				end := s.Writer(0).Applied(0)
				s.k.RetryAfter = 0
				remove(s)
				s.Run(20 * time.Second)
				s.producer.Append(job(0), "good").Must()
				s.untilPurged(job(0), end)
				s.Run(timing.LongestRetry)
				s.expectTries("good", 1)
				s.expect(s.k.Gaps > 0, "the member was told of no gap")
			})
		}
	}
}

func TestRetriesWriteNothingToDisksThatAreNearlyFull(t *testing.T) {
	s := &taskStory{groupStory: beginGroup(t, sim.Config{}, 0, 2)}
	s.everyHandler(func(b *clientcore.Batch) (time.Duration, int) {
		_, n := failsOnPoison(b)
		return 30 * time.Millisecond, n
	})
	for _, k := range s.members {
		k.RetryAfter, k.Concurrency = 200*time.Millisecond, 1
	}
	s.appendToAll("poison")
	for _, n := range s.Nodes {
		n.FillDisk()
	}
	s.Run(5 * time.Second)
	before := s.progressRecords()
	s.Run(20 * time.Second)
	s.expect(s.progressRecords() == before, "the group has written %d records", s.progressRecords()-before)

	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	s.Run(2 * time.Second)
	s.Writer(0).Crash()
	s.everyHandler(func(b *clientcore.Batch) (time.Duration, int) {
		s.expect(b.Failures > 10, "only %d failures were saved once there was room", b.Failures)
		return time.Millisecond, 1
	})
	s.AwaitConsumed(s.group)
}

func TestAFailureThatANewWriterLacksIsCountedWithTheNext(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	var began []time.Duration
	k := s.members[0]
	k.RetryAfter = time.Millisecond
	k.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		s.expect(int(b.Failures) == len(began), "try %d came with %d failures", len(began)+1, b.Failures)
		if began = append(began, s.Now()); len(began) < 3 {
			return time.Millisecond, 0
		}
		return 2 * time.Second, 0
	}
	s.producer.Append(job(0), "bad")
	s.RunUntil(time.Second, func() bool { return len(began) == 3 })
	s.Writer(0).Crash() // It has saved only the first failure.
	k.RetryAfter = 5 * time.Second
	s.RunUntil(8*time.Second, func() bool { return len(began) == 4 })
}

func TestADelayThatAFullDiskHasNotSavedOutlivesItsWriter(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 0)
	s.offer("bad", 3*time.Second)
	for _, n := range s.Nodes {
		n.FillDisk()
	}
	s.k.RetryAfter = time.Minute
	s.Run(30 * time.Second)
	s.expectTries("bad", 2)
	s.Writer(0).Crash()
	s.Run(25 * time.Second)
	s.expectTries("bad", 2)
}
