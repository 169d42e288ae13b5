package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// The new writer can't send the first event again until the member has worked off what fills its window.
func TestAFailoverUnderABacklogRepeatsNothing(t *testing.T) {
	const shards = 8
	s := beginGroup(t, sim.Config{Nodes: 3, Shards: shards}, 0, 0)
	k := s.join()
	k.Window, k.Handle = 100, takes(time.Second)
	s.Run(time.Second)
	s.producer.Append(job(jobStreams), "a").Must()
	s.Run(100 * time.Millisecond)
	k.Handle = takes(15 * time.Second)
	s.appendToAll("slow")
	s.Run(100 * time.Millisecond)
	s.Writer(record.ShardID(api.ShardOf(job(jobStreams), shards))).Crash()
	s.Run(12 * time.Second)
	k.Handle = takes(time.Millisecond)
	s.AwaitConsumed(s.group)
	_, times := s.handlers("a")
	s.expect(times == 1, "it was handled %d times", times)
}

// retryInHand returns when the group's member has begun a parked event again, for which it takes a second.
func retryInHand(t *testing.T, succeeded int) *groupStory {
	s := beginGroup(t, sim.Config{}, 1, 1)
	s.everyHandler(failsOnPoison)
	s.producer.Append(job(0), "poison").Must()
	s.Run(time.Second)
	s.everyHandler(func(*clientcore.Batch) (time.Duration, int) { return time.Second, succeeded })
	s.producer.Unpark(api.OpRetryParked, s.group, 0).Must()
	s.Run(100 * time.Millisecond)
	return s
}

func TestAFailoverDoesNotRepeatARetriedEvent(t *testing.T) {
	s := retryInHand(t, 1)
	s.Writer(0).Crash()
	s.Run(5 * time.Second)
	_, times := s.handlers("poison")
	s.expect(times == 1 && s.producer.Lag(s.group).Parked == 0, "it was handled %d times, or is still parked", times)
}

func TestAnEventThatIsDiscardedDuringItsRetryIsNotParkedAgain(t *testing.T) {
	s := retryInHand(t, 0)
	s.producer.Unpark(api.OpDiscardParked, s.group, 0).Must()
	s.Run(5 * time.Second)
	s.expect(s.producer.Lag(s.group).Parked == 0, "it is parked")
}

func TestAMemberForgetsWhatHasBeenCommitted(t *testing.T) {
	s := beginGroup(t, sim.Config{Shards: 4}, 0, 1)
	s.round("a", time.Second)
	s.Writer(0).Crash()
	k := s.members[0]
	s.expect(k.Remembered() == jobStreams, "it remembers %d streams", k.Remembered())
	s.RunUntil(15*time.Second, func() bool { return k.Remembered() == 0 })
}

func TestALeaveDuringAFailoverRepeatsNothing(t *testing.T) {
	for name, fault := range map[string]func(*sim.Node){"crash": (*sim.Node).Crash, "pause": (*sim.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			s := beginGroup(t, sim.Config{}, 0, 2)
			s.round("a", 10*time.Millisecond)
			fault(s.Writer(0))
			s.members[0].Leave()
			s.round("b", 2*time.Second)
			_, times := s.handlers("a")
			s.expect(times == jobStreams, "%d events were handled %d times", jobStreams, times)
		})
	}
}

func TestALeaveBesideARetryRepeatsNothingAfterTwoFailovers(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 1, 1)
	s.everyHandler(failsOnPoison)
	s.producer.Append(job(0), "poison").Must()
	s.Run(time.Second)
	s.everyHandler(takes(2 * time.Second))
	s.producer.Append(job(0), "a").Must()
	s.producer.Unpark(api.OpRetryParked, s.group, 0).Must()
	first := s.Writer(0)
	first.Kill()
	s.Run(time.Second)
	s.members[0].Leave()
	s.Run(3 * time.Second)
	s.expect(!s.members[0].IsMember() && s.producer.Lag(s.group).Events == 0, "the member is still leaving")
	first.Start()
	s.Run(15 * time.Second)
	s.Writer(0).Kill()
	s.Run(2 * time.Second)
	s.join()
	s.round("b", 2*time.Second)
	_, times := s.handlers("a")
	s.expect(times == 1, "it was handled %d times", times)
}

// leaveBesideADeath has a writer die together with one of two members, when both have just handled many streams. The dead
// member's streams fill the next writer's window while the other leaves. Then the writer changes again.
func leaveBesideADeath(t *testing.T, window int) {
	const streams = 48
	s := beginGroup(t, sim.Config{Tuning: node.Tuning{GroupWindow: window}}, 0, 0)
	for range 2 {
		k := s.NewClient().NewConsumer(s.group)
		k.TTL, k.Window = 20*time.Second, 300 // It acknowledges each event at once.
		s.members = append(s.members, k)
		k.Start()
	}
	s.Run(time.Second)
	leaver, dead, first := s.members[0], s.members[1], s.Writer(0)
	for i := range streams {
		s.producer.Append(job(i), "a")
	}
	s.untilHandled(time.Second, "a", streams)
	dead.Kill()
	first.Kill()
	leaver.Leave()
	first.Start()
	s.Run(8 * time.Second)
	s.Writer(0).Kill()
	next := s.join()
	s.Run(dead.TTL)
	s.AwaitConsumed(s.group)
	s.expect(len(next.Handled) >= len(dead.Handled) && len(dead.Handled) > window, "the dead member's streams did not fill the window")
	s.expect(len(next.Handled) == len(dead.Handled), "%d of the leaver's events came again", len(next.Handled)-len(dead.Handled))
}

func TestALeaveRepeatsNothingThoughADeadMembersStreamsFillTheWindow(t *testing.T) {
	leaveBesideADeath(t, 16)
}

func TestALeaveRepeatsNothingThoughADeadMembersStreamsFillTwoWindows(t *testing.T) {
	if knownbug.Expect(t, "leave-beside-a-busy-members-death-repeats-events", `\d+ of the leaver's events came again`) {
		return
	}
	leaveBesideADeath(t, 4)
}
