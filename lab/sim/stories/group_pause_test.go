package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func TestAChangeOfWriterNeitherCutsNorLengthensThePauseAfterAFailure(t *testing.T) {
	for name, fault := range map[string]func(*sim.Node){"crash": (*sim.Node).Crash, "stop": (*sim.Node).Terminate} {
		t.Run(name, func(t *testing.T) {
			const failures = 8
			s := beginGroup(t, sim.Config{}, 0, 1)
			var tries []time.Duration
			s.everyHandler(func(*clientcore.Batch) (time.Duration, int) {
				tries = append(tries, s.Now())
				return time.Millisecond, 0
			})
			s.producer.Append(job(0), "poison").Must()
			s.RunUntil(time.Minute, func() bool { return len(tries) == failures })
			s.Run(5 * time.Second)
			fault(s.Writer(0))
			s.RunUntil(time.Minute, func() bool { return len(tries) > failures })
			pause, due := tries[failures]-tries[failures-1], timing.FirstRetry<<(failures-1)
			s.expect(due*99/100 <= pause && pause <= due+time.Second, "the pause was %v, want %v", pause, due)
		})
	}
}
