package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// resumeUnsaved has the member resumed as soon as an event has had so many tries, and its writer crash before it has saved that.
func (s *failureStory) resumeUnsaved(event string, tries int) {
	s.RunUntil(5*time.Second, func() bool { return len(s.tries[event]) == tries })
	s.Run(2 * time.Millisecond)
	s.Writer(0).Crash()
	s.k.Resume()
	s.Run(10 * time.Second)
}

func TestAResumedMemberRepeatsNoEventBeforeOneThatFailed(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 0)
	s.Run(time.Second)
	s.producer.Append(job(0), "good", "bad")
	s.resumeUnsaved("bad", 1)
	s.expectTries("good", 1)
}

func TestAResumedMemberKeepsTheDelayThatItAskedFor(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 0)
	s.k.RetryAfter = time.Minute
	s.producer.Append(job(0), "bad")
	s.resumeUnsaved("bad", 1)
	s.expectTries("bad", 1)
}

func TestAResumedMemberRepeatsNoParkedEventBeforeItsLast(t *testing.T) {
	s := beginFailures(t, sim.Config{}, 1)
	for _, event := range []string{"a", "b", "c"} {
		s.offer(event, 0)
	}
	s.k.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		event := string(b.Entries[0].Data)
		s.tries[event] = append(s.tries[event], s.Now())
		return time.Millisecond, 1
	}
	s.producer.Unpark(api.OpRetryParked, s.group, 0)
	s.resumeUnsaved("c", 2)
	s.expectTries("a", 2)
	s.expectTries("b", 2)
}

func TestAMoveOfTheClusterEndsNoMemberAndRepeatsNoEvent(t *testing.T) {
	for _, resumes := range []bool{false, true} {
		t.Run(map[bool]string{false: "it stays", true: "it is resumed"}[resumes], func(t *testing.T) {
			s := beginGroup(t, sim.Config{}, 0, 0)
			k := s.NewClient().NewConsumer(s.group)
			k.TTL, s.members = time.Minute, append(s.members, k)
			k.Start()
			s.Run(time.Second)
			s.round("before", time.Second)
			spare := s.AddMachine()
			s.Nodes[2].Crash()
			s.Nodes[0].MoveDiskTo(spare)
			s.Nodes[1].MoveDiskTo(s.Nodes[0])
			spare.MoveDiskTo(s.Nodes[1])
			s.startJoined(s.Nodes[:3]...)
			s.until(func() bool { return s.Map().History() != 0 })
			if s.Run(time.Second); resumes {
				k.Resume()
			}
			s.round("after", 10*time.Second)
			_, times := s.handlers("before")
			s.expect(times == jobStreams, "%d events were handled %d times", jobStreams, times)
		})
	}
}

func TestAMemberCanJoinWhileTheArchiveIsFinished(t *testing.T) {
	s := beginGroup(t, neverArchiving(), 0, 0)
	s.appendToAll("last")
	s.finishArchive()
	update := func(generation uint64) *sim.Op {
		return s.producer.TryToDefineGroup(api.OpUpdateGroup, &api.GroupDefinition{Name: s.group.Name, Streams: s.group.Streams, Generation: generation})
	}
	s.expectError(update(api.JoinedGeneration), clientcore.ErrConflict)
	s.expectReadOnly(update(s.group.Generation))
	s.join()
	s.untilHandled(5*time.Second, "last", jobStreams)
	s.expectOpenEnded(0)
}
