package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

const jobStreams = 40

// A groupStory has a group that consumes jobStreams streams.
type groupStory struct {
	*story
	group    *api.GroupDefinition
	producer *sim.Client
	members  []*sim.Consumer
	machines []*sim.Client
}

func beginGroup(t *testing.T, config sim.Config, parkAfter uint32, members int) *groupStory {
	s := &groupStory{story: begin(t, config)}
	s.producer = s.NewClient()
	s.group = s.producer.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "workers", Streams: "jobs/", ParkAfter: parkAfter})
	for range members {
		s.join()
	}
	s.Run(time.Second)
	return s
}

func (s *groupStory) join() *sim.Consumer { return s.joinFrom(s.NewClient()) }

func (s *groupStory) joinFrom(machine *sim.Client) *sim.Consumer {
	k := machine.NewConsumer(s.group)
	k.Concurrency, s.members, s.machines = jobStreams, append(s.members, k), append(s.machines, machine)
	k.Start()
	return k
}

func job(i int) string { return fmt.Sprint("jobs/", i) }

func (s *groupStory) appendToAll(event string) {
	var appends []*sim.Op
	for i := range jobStreams {
		appends = append(appends, s.producer.Append(job(i), event))
	}
	for _, op := range appends {
		op.Must()
	}
}

// handlers returns who has handled an event of each stream, and how often that was in all.
func (s *groupStory) handlers(event string) (byStream map[string]*sim.Consumer, times int) {
	byStream = map[string]*sim.Consumer{}
	for _, k := range s.members {
		for _, e := range k.Handled {
			if string(e.Data) == event {
				byStream[e.Name], times = k, times+1
			}
		}
	}
	return byStream, times
}

func (s *groupStory) untilHandled(within time.Duration, event string, streams int) (byStream map[string]*sim.Consumer) {
	s.t.Helper()
	s.RunUntil(within, func() bool { byStream, _ = s.handlers(event); return len(byStream) >= streams })
	return byStream
}

// round appends an event to every stream, and returns who handled each.
func (s *groupStory) round(event string, within time.Duration) map[string]*sim.Consumer {
	s.t.Helper()
	s.appendToAll(event)
	return s.untilHandled(within, event, jobStreams)
}

func streamsOf(k *sim.Consumer, owners map[string]*sim.Consumer) (n int) {
	for _, owner := range owners {
		if owner == k {
			n++
		}
	}
	return n
}

func (s *groupStory) everyHandler(handle func(*clientcore.Batch) (time.Duration, int)) {
	for _, k := range s.members {
		k.Handle = handle
	}
}

func takes(d time.Duration) func(*clientcore.Batch) (time.Duration, int) {
	return func(b *clientcore.Batch) (time.Duration, int) { return d, len(b.Entries) }
}

func failsOnPoison(b *clientcore.Batch) (time.Duration, int) {
	if string(b.Entries[0].Data) == "poison" {
		return time.Millisecond, 0
	}
	return time.Millisecond, 1
}

func TestAJoinOrALeaveMovesOnlyThatMembersStreams(t *testing.T) {
	s := beginGroup(t, sim.Config{Shards: 2}, 0, 4)
	before := s.round("a", 10*time.Millisecond)
	newcomer := s.join()
	s.Run(200 * time.Millisecond)
	joined := s.round("b", 10*time.Millisecond)
	s.members[0].Leave()
	left := s.round("c", 20*time.Millisecond)

	for _, k := range s.members {
		s.expect(streamsOf(k, joined) > 0, "one of five members has no stream")
	}
	for stream := range before {
		s.expect(joined[stream] == before[stream] || joined[stream] == newcomer, "the join moved %s between two others", stream)
		s.expect((left[stream] != joined[stream]) == (joined[stream] == s.members[0]), "the leave did the wrong thing to %s", stream)
	}
	_, times := s.handlers("b")
	s.expect(times == jobStreams, "the leaver's last events were repeated: %d were handled", times)
}

func TestALeaveWaitsForAWriterThatIsSlowToHearIt(t *testing.T) {
	for slow := range 3 {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			s := beginGroup(t, sim.Config{Nodes: 3, Shards: 4}, 0, 1)
			s.round("a", 10*time.Millisecond)
			s.machines[0].Cut(s.Nodes[slow])
			s.members[0].Leave()
			s.Run(300 * time.Millisecond)
			s.machines[0].Mend()
			s.Run(time.Second)
			s.join()
			s.AwaitConsumed(s.group)
			_, times := s.handlers("a")
			s.expect(times == jobStreams, "the leaver's last events were repeated: %d were handled", times)
		})
	}
}

func TestALeaveGoesRoundARelayThatFreezes(t *testing.T) {
	for frozen := range 5 {
		t.Run(fmt.Sprint(frozen), func(t *testing.T) {
			s := beginGroup(t, sim.Config{Nodes: 5, Shards: 8}, 0, 0)
			s.joinFrom(s.NewClientBehindBalancer(true))
			s.Run(2 * time.Second)
			s.round("a", 100*time.Millisecond)
			s.Nodes[frozen].Pause()
			s.members[0].Leave()
			s.RunUntil(2*time.Second, func() bool { return s.members[0].Leaves == 1 })
			s.join()
			s.round("b", 2*time.Second)
			_, times := s.handlers("a")
			s.expect(times == jobStreams, "the leaver's last events were repeated: %d were handled", times)
		})
	}
}

func TestALeaveDoesNotWaitForAWriterThatHasBeenReplaced(t *testing.T) {
	s := beginGroup(t, sim.Config{Shards: 4}, 0, 2)
	s.round("a", 10*time.Millisecond)
	s.Writer(0).Pause()
	s.members[0].Leave()
	s.round("b", time.Second)
}

func TestOnlyADeadMembersStreamsWaitForItsTTL(t *testing.T) {
	s := beginGroup(t, sim.Config{Shards: 4}, 0, 3)
	dead := s.members[0]
	orphans := streamsOf(dead, s.round("a", 10*time.Millisecond))
	dead.Kill()
	s.appendToAll("b")
	s.untilHandled(10*time.Millisecond, "b", jobStreams-orphans)
	s.untilHandled(dead.TTL+500*time.Millisecond, "b", jobStreams)
}

func TestAFailoverRepeatsNothingThatALiveMemberHasHandled(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 3)
	s.round("a", 10*time.Millisecond)
	s.Writer(0).Crash()
	s.round("b", 100*time.Millisecond)
	s.AwaitConsumed(s.group)
	_, times := s.handlers("a")
	s.expect(times == jobStreams, "%d events were handled %d times", jobStreams, times)
}

func TestANewcomerWaitsForWhatAnEarlierWriterGaveOut(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	s.everyHandler(takes(5 * time.Second))
	s.appendToAll("slow")
	newcomer := s.join()
	s.Run(time.Second)
	s.Writer(0).Crash()
	s.Run(2 * time.Second)
	s.expect(len(newcomer.Handled) == 0, "it handled %d events that another has in hand", len(newcomer.Handled))
	s.everyHandler(takes(time.Millisecond))
	s.expect(streamsOf(newcomer, s.round("next", 3*time.Second)) > 0, "it never got its streams")
	s.expectReached(coverage.GroupBarrier, coverage.GroupRecall)
}

func TestAMemberThatWasFrozenAndReplacedMovesNoProgress(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 2)
	s.members[0].Handle, s.members[1].Handle = takes(time.Second), takes(20*time.Second)
	s.appendToAll("a")
	s.Run(10 * time.Millisecond)
	thaw := s.machines[0].Freeze()
	s.Run(2 * s.members[0].TTL)
	thaw()
	s.Run(time.Second)
	s.expect(len(s.members[0].Handled) > 0, "the frozen member had nothing in hand")
	lag := s.producer.Lag(s.group)
	s.expect(lag.Events == jobStreams, "the lag is %v", lag)
	s.AwaitConsumed(s.group)
}

func TestAFailingEventHoldsUpOnlyItsStream(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	s.everyHandler(failsOnPoison)
	s.producer.Append(job(0), "poison").Must()
	s.appendToAll("a")
	s.untilHandled(10*time.Millisecond, "a", jobStreams-1)
	s.Run(5 * time.Second)
	s.Writer(0).Crash()
	lag := s.producer.Lag(s.group)
	s.expect(lag.Events == 2 && lag.FailingStreams == 1 && lag.Parked == 0, "the lag is %v", lag)

	s.everyHandler(takes(time.Millisecond))
	s.AwaitConsumed(s.group)
	s.expectList(payloads(s.members[0].Handled[jobStreams-1:]), "poison", "a")
}

func TestStreamsBeyondTheWindowWaitAndAreNotSkipped(t *testing.T) {
	const window = 3
	s := beginGroup(t, sim.Config{Tuning: node.Tuning{GroupWindow: window}}, 0, 1)
	s.everyHandler(failsOnPoison)
	for i := range window {
		s.producer.Append(job(jobStreams+i), "poison").Must()
	}
	s.appendToAll("a")
	s.Run(time.Second)
	lag := s.producer.Lag(s.group)
	s.expect(lag.FullWindows == 1 && lag.Streams == window && lag.UnreadRecords >= jobStreams, "the lag is %v", lag)

	s.group.ParkAfter = 1
	s.producer.DefineGroup(api.OpUpdateGroup, s.group)
	s.untilHandled(10*time.Second, "a", jobStreams)
}

func TestAParkedEventLetsItsStreamGoOnAndCanBeRetried(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 3, 2)
	s.everyHandler(failsOnPoison)
	s.producer.Append(job(0), "poison").Must()
	s.round("a", time.Second)
	s.Writer(0).Crash()
	for _, want := range []uint64{1, 0} {
		s.producer.Unpark(api.OpRetryParked, s.group, 0).Must()
		s.Run(2 * time.Second)
		lag := s.producer.Lag(s.group)
		s.expect(lag.Parked == want && lag.Events == 0, "the lag is %v, want %d parked", lag, want)
		s.everyHandler(takes(time.Millisecond))
	}
	_, times := s.handlers("poison")
	s.expect(times == 1, "it was handled %d times", times)
}

func TestAStreamWaitsUntilItsEventsParkingIsCommitted(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 1, 1)
	s.everyHandler(func(b *clientcore.Batch) (time.Duration, int) {
		_, succeeded := failsOnPoison(b)
		return 5 * time.Millisecond, succeeded
	})
	s.producer.Append(job(0), "poison", "a").Must()
	s.Isolate(s.Writer(0))
	s.AwaitConsumed(s.group)
	s.expect(s.producer.Lag(s.group).Parked == 1, "the event is neither handled nor parked")
}

func TestAGroupIsToldOnlyIfRetentionHasOvertakenIt(t *testing.T) {
	s := beginGroup(t, sim.Config{Retention: 2 * time.Second}, 0, 1)
	k := s.members[0]
	s.round("handled", 10*time.Millisecond)
	k.Leave()
	s.save("not the group's")
	s.Run(20 * time.Second)
	s.Writer(0).Restart()
	s.expect(s.Map().Shards[0].Horizon > jobStreams && s.producer.Lag(s.group).Gaps == 0, "nothing was trimmed, or that counts as a gap")

	s.appendToAll("missed")
	s.Run(20 * time.Second)
	lag := s.producer.Lag(s.group)
	s.expect(lag.Gaps > 0 && lag.Events == 0, "the lag is %v", lag)
	k.Start()
	s.round("later", time.Second)
	s.AwaitConsumed(s.group)
	s.expect(k.Gaps == 1, "it was told %d times", k.Gaps)
}

func TestAResetEndsTheMembersAndADeletionLeavesNothing(t *testing.T) {
	s := beginGroup(t, sim.Config{Shards: 4}, 0, 1)
	s.round("a", 10*time.Millisecond)
	s.AwaitConsumed(s.group)
	s.producer.DefineGroup(api.OpResetGroup, s.group)
	again := s.join()
	s.RunUntil(time.Second, func() bool { return len(again.Handled) == jobStreams && s.members[0].Err != nil })

	s.producer.DefineGroup(api.OpDeleteGroup, s.group)
	s.Run(10 * time.Second)
	for _, n := range s.Nodes {
		s.expect(n.Status().Subscriptions == 0, "%v still has %d subscriptions", n, n.Status().Subscriptions)
	}
}

func TestIdleGroupsWriteNothing(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 2)
	s.producer.Lag(s.producer.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "others"}))
	s.round("a", 10*time.Millisecond)
	s.Run(time.Second)
	before := len(s.Log(0))
	s.Run(30 * time.Second)
	s.expect(!slices.ContainsFunc(s.Log(0)[before:], func(e record.Entry) bool { return e.Record.Kind() == record.Command }), "they did")
}

// The right to read is checked against the streams that the subscription names.
func TestAMemberThatNamesOtherStreamsThanItsGroupsGetsNothing(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 0)
	in := &api.Instance{Service: api.MembersOf(s.group.Name), Instance: "a", TtlMs: 5000, Meta: map[string]string{api.GenerationKey: fmt.Sprint(s.group.Generation)}}
	ref := &api.GroupRef{Generation: s.group.Generation, Streams: "mine/"}
	ref.Incarnation = s.producer.Write(&api.Write{Name: in.Service, Register: in}).Must().Renewal().Incarnation
	s.appendToAll("secret")
	call := s.Dial(s.Writer(0)).Send(&api.Request{Subscribe: &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_GROUP, Name: s.group.Name}, Group: ref, Credit: 1 << 20}})
	s.Run(time.Second)
	s.expect(len(call.Answers) == 2 && call.Answers[1].Code == api.Code_CONFLICT, "it was answered %v", call.Answers)
}

func TestAShardTakesNoGroupBeyondTheLimit(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	for count := 2; count <= api.MaxGroups+1; count++ {
		lag := s.producer.Lag(s.producer.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: fmt.Sprint(count)}))
		s.expect((lag.FullShards > 0) == (count > api.MaxGroups), "the lag of group %d is %v", count, lag)
	}
	s.round("a", 100*time.Millisecond)
}

func TestAJoinDuringAFailoverRepeatsNothing(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	s.everyHandler(takes(time.Second))
	s.appendToAll("a")
	s.join()
	s.untilHandled(2*time.Second, "a", jobStreams)
	s.Writer(0).Crash()
	s.round("b", 5*time.Second)
	_, times := s.handlers("a")
	s.expect(times == jobStreams, "%d events were handled %d times", jobStreams, times)
}

// The writer has given the newcomer the next events, and dies before it has saved what the former member had handled.
func TestANewcomerThatHoldsAStreamWaitsForTheFormerMembersRecap(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	s.everyHandler(takes(time.Second))
	s.appendToAll("a")
	s.Run(100 * time.Millisecond)
	s.appendToAll("b")
	var given bool
	epoch := s.Epoch(0)
	s.join().Handle = func(b *clientcore.Batch) (time.Duration, int) {
		given = true
		if s.Epoch(0) == epoch {
			return 500 * time.Millisecond, 0 // So it has nothing to recap.
		}
		return time.Millisecond, len(b.Entries)
	}
	s.Run(700 * time.Millisecond)
	unsaved := s.Drop(records)
	s.until(func() bool { return given })
	thaw := s.machines[0].Freeze()
	s.Writer(0).Crash()
	unsaved.Discard()
	s.Run(1500 * time.Millisecond)
	thaw()
	s.AwaitConsumed(s.group)
	_, times := s.handlers("a")
	s.expect(times == jobStreams, "%d events were handled %d times", jobStreams, times)
}

// The dead member holds one of the newcomer's streams, so no writer can log that the newcomer has settled.
func TestANewcomerKeepsWhatItTookFromADeadMemberThroughAFailover(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	dead := s.members[0]
	dead.Handle = takes(time.Minute)
	for i := range jobStreams / 2 {
		s.producer.Append(job(i), "held").Must()
	}
	dead.Kill()
	s.join()
	s.Run(time.Second)
	s.appendToAll("a")
	s.Run(time.Second)
	before, _ := s.handlers("a")
	s.Writer(0).Crash()
	s.appendToAll("b")
	s.Run(2 * time.Second)
	after, _ := s.handlers("b")
	s.expect(len(before) > 0 && len(after) == len(before), "the newcomer had %d streams, and %d went on", len(before), len(after))
}

func TestANewcomersStreamsDoNotWaitForADeadMemberAfterAFailover(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 2)
	s.join()
	s.Run(100 * time.Millisecond)
	dead := s.members[0]
	living := jobStreams - streamsOf(dead, s.round("a", time.Second))
	dead.Kill()
	s.Writer(0).Crash()
	s.appendToAll("b")
	s.Run(dead.TTL / 2)
	handled, _ := s.handlers("b")
	s.expect(len(handled) >= living, "only %d of the living members' %d streams went on", len(handled), living)
}

func TestAMemberThatWakesAfterItsLeaseBeginsNoMoreEvents(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 2)
	k := s.members[0]
	k.Concurrency, k.Handle = 1, takes(time.Second)
	s.appendToAll("a")
	s.Run(10 * time.Millisecond)
	thaw := s.machines[0].Freeze()
	s.Run(3 * k.TTL)
	thaw()
	s.Run(3 * time.Second)
	s.expect(len(k.Handled) == 1, "it handled %d events", len(k.Handled))
}
