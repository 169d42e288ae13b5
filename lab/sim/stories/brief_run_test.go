package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// Whether a run falls between two of the writer's sweeps depends on its phase, so these try many.
func TestANodeThatRunsBrieflyBetweenTwoCleanStopsDelaysNoExpiry(t *testing.T) {
	runBetweenStops(t, 30*time.Millisecond)
}

func TestANodeThatRunsForSomeSweepsBetweenTwoCleanStopsDelaysNoExpiry(t *testing.T) {
	runBetweenStops(t, 300*time.Millisecond)
}

func runBetweenStops(t *testing.T, runs time.Duration) {
	for seed := range uint64(40) {
		s := newStory(t, sim.Config{Seed: seed, Nodes: 5})
		_, follower, _ := s.cast()
		s.Run(s.Between(0, 100*time.Millisecond))
		follower.Stop()
		s.Run(s.Between(500*time.Millisecond, 600*time.Millisecond))
		follower.Start()
		s.Run(runs)
		follower.Stop()
		s.client.Register(billing, "dead", time.Second).Must()
		s.Run(3 * time.Second)
		s.expect(s.countExpiries() == 1, "the dead lease has not expired")
	}
}
