package stories

import (
	"strings"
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

func TestARestartFromACheckpointKeepsThePauseAfterAFailure(t *testing.T) {
	const failures = 9
	s := beginGroup(t, sim.Config{}, 0, 1)
	var tries []time.Duration
	s.everyHandler(func(*clientcore.Batch) (time.Duration, int) {
		tries = append(tries, s.Now())
		return time.Millisecond, 0
	})
	s.producer.Append(job(0), "poison").Must()
	s.RunUntil(2*time.Minute, func() bool { return len(tries) == failures })
	s.Run(time.Second)
	for range 12 { // This brings a checkpoint forward.
		s.producer.Append("other", strings.Repeat("x", 500_000)).Must()
	}
	s.Run(2 * time.Second)
	for _, n := range s.Nodes {
		n.Restart()
		s.Run(time.Second)
	}
	restarted := s.Now()
	s.RunUntil(2*time.Minute, func() bool { return len(tries) > failures })
	pause, due := tries[failures]-tries[failures-1], timing.FirstRetry<<(failures-1)
	s.expect(pause >= due*99/100, "the pause was %v, want %v", pause, due)
	s.expect(tries[failures] <= restarted+due+time.Second, "the try came %v after the restarts", tries[failures]-restarted)
}
