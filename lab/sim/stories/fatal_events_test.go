package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

func TestAnEventThatCrashesEveryMemberIsParked(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 3, 1)
	member, crashes := s.members[0], 0
	member.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		if string(b.Entries[0].Data) == "poison" {
			crashes++
			s.After(time.Millisecond, member.Kill)
			s.After(time.Second, member.Start)
		}
		return 10 * time.Millisecond, 1
	}
	s.producer.Append(job(0), "poison").Must()
	s.producer.Append(job(0), "next").Must()
	s.Run(time.Minute)
	_, times := s.handlers("next")
	parked := s.producer.Lag(s.group).Parked
	s.expect(parked == 1 && times == 1, "after %d crashes, %d events are parked, and the next was handled %d times", crashes, parked, times)
}

func TestBacklogsBehindSlowHandlersHoldUpNoOtherStream(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 1)
	s.everyHandler(takes(10 * time.Second))
	for i := range 4 * 30 {
		s.producer.Append(job(i%4), strings.Repeat("x", 10<<10)).Must()
	}
	s.Run(time.Second)
	s.everyHandler(takes(time.Millisecond))
	s.producer.Append(job(4), "quick").Must()
	s.Run(time.Second)
	_, times := s.handlers("quick")
	s.expect(times == 1, "another stream's event was not handled")
}
