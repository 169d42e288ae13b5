package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// expectNotice has the group's only member join for a while, and be told of a gap.
func (s *groupStory) expectNotice(of string) {
	s.t.Helper()
	k := s.members[0]
	before := k.Gaps
	k.Start()
	s.Run(5 * time.Second)
	k.Leave()
	s.Run(time.Second)
	s.expect(k.Gaps > before, "it was not told of %s", of)
}

func TestAGroupIsToldOfAGapThatLiesBeforeAnEarlierOne(t *testing.T) {
	for name, remove := range map[string]func(*groupStory, string){
		"deletion": func(s *groupStory, prefix string) { s.producer.Delete(prefix+"a", nil).Must() },
		"retention": func(s *groupStory, prefix string) {
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: prefix, Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1000}, Confirm: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginGroup(t, sim.Config{}, 0, 1)
			s.everyHandler(failsOnPoison)
			s.members[0].Leave()
			s.Run(time.Second)
			s.producer.Append("jobs/older/a", "poison").Must()
			end := record.Offset(s.producer.Append("jobs/newer/a", "poison").Must().Response.Offset + 1)
			for _, prefix := range []string{"jobs/newer/", "jobs/older/"} {
				remove(s, prefix)
				s.untilPurged(prefix+"a", end)
				s.expectNotice(prefix)
			}
		})
	}
}

func TestARetryOfParkedEventsThatAreGoneHidesNoLaterGap(t *testing.T) {
	s := beginGroup(t, sim.Config{Retention: 2 * time.Second}, 1, 1)
	s.everyHandler(failsOnPoison)
	s.appendToAll("poison")
	s.Run(time.Second)
	s.members[0].Leave()
	miss := func(event string) {
		s.Run(time.Second)
		s.producer.Append(job(0), event).Must()
		s.Run(20 * time.Second)
		s.expectNotice(event)
	}
	miss("the first event")
	s.producer.Unpark(api.OpRetryParked, s.group, 0).Must()
	s.expectNotice("the parked events")
	miss("the last event")
}

// The next writer's disk may still have the missed event, and the member's recap of a later one would pass it in silence.
func TestAStreamWaitsUntilTheNoticeOfItsGapIsCommitted(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 0)
	s.producer.Lag(s.group)
	end := record.Offset(s.producer.Append(job(0), "missed").Must().Response.Offset + 1)
	s.producer.Delete(job(0), nil).Must()
	s.untilPurged(job(0), end)
	k := s.join()
	s.until(func() bool { return len(k.Handled) > 0 })
	s.Writer(0).Crash()
	s.AwaitConsumed(s.group)
	s.expect(k.Gaps > 0, "it was not told")
}

// The group is told of the deleted events while the deletion is still there, but so far ahead that its feed doesn't reach it.
func TestAMemberHearsOfADeletionBeforeTheStreamsNextEvent(t *testing.T) {
	for name, remove := range deletions {
		t.Run(name, func(t *testing.T) {
			s := beginGroup(t, sim.Config{Tuning: node.Tuning{GroupWindow: 2}}, 0, 0)
			const deleted = "jobs/deleted"
			s.producer.Append(deleted, "old").Must()
			for i := range jobStreams {
				s.producer.Append(job(i), strings.Repeat("x", 10_000)).Must()
			}
			end := remove(s.producer, deleted)
			s.untilPurged(deleted, record.Offset(end))
			s.Seal(0) // Only in a closed epoch does one stub stand for several events.

			k := s.join()
			k.Handle = takes(5 * time.Second)
			s.until(func() bool { return k.Gaps > 0 })
			s.expire(deleted, end)
			s.producer.Append(deleted, "new").Must()
			s.expect(k.Gaps == 1, "it was told %d times before it got near the deletion", k.Gaps)
			k.Handle = takes(time.Millisecond)
			s.AwaitConsumed(s.group)
			s.expect(k.Gaps == 2, "it was told %d times", k.Gaps)
		})
	}
}

func TestANewGroupHasNoGapForWhatWasGoneBeforeIt(t *testing.T) {
	for name, remove := range map[string]func(*story){
		"deletion": func(s *story) { s.client.Delete("jobs/old/a", nil).Must() },
		"retention": func(s *story) {
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "jobs/old/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1000}, Confirm: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &groupStory{story: begin(t, sim.Config{})}
			s.producer = s.client
			s.client.Append(job(0), "kept").Must()
			end := record.Offset(s.client.Append("jobs/old/a", "gone").Must().Response.Offset + 1)
			remove(s.story)
			s.untilPurged("jobs/old/a", end)
			s.group = s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "workers", Streams: "jobs/"})
			s.client.FixStart(s.group)
			k := s.join()
			s.untilHandled(5*time.Second, "kept", 1)
			s.AwaitConsumed(s.group)
			s.expect(k.Gaps == 0, "its member was told of %d gaps", k.Gaps)

			k.Leave()
			s.Run(time.Second)
			s.group = s.client.DefineGroup(api.OpResetGroup, s.group)
			s.Run(time.Second)
			s.expect(s.client.Lag(s.group).Gaps == 0, "a reset has counted a gap")
		})
	}
}
