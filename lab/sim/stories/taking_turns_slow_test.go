//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

// An idle cluster relieves both of two slow nodes. A busy one can spare only one, so they compete for that place.
func beginWithTwoSlowNodes(t *testing.T, busy float64, seed uint64) *crowd {
	t.Helper()
	s := beginCrowd(t, sim.Config{Seed: seed, Nodes: 5, Shards: five.Shards, FiniteCPU: true}, busy*5/sim.AppendCost.Seconds(), 0, direct)
	s.Run(16 * time.Second) // Until the homes are first ordered by load.
	s.delay(30*time.Millisecond, from(s.Nodes[0]))
	s.delay(35*time.Millisecond, all(from(s.Nodes[1]), func(sim.Message) bool { return s.Now()/(8*time.Second)%2 == 1 }))
	s.delay(25*time.Millisecond, from(s.Nodes[1]))
	return s
}

func TestTwoSlowNodesOfABusyClusterDoNotTakeTurns(t *testing.T) {
	s := beginWithTwoSlowNodes(t, 0.4, 0)
	s.Run(35 * time.Second) // Shards move for about this long first: see journal/bugs/two-slow-nodes-keep-shards-moving.md.
	atMost(s.story, "epochs", s.epochsIn(30*time.Second), 0)
}

func TestABusyClusterSoonSettlesWithTwoSlowNodes(t *testing.T) {
	if knownbug.Expect(t, "two-slow-nodes-keep-shards-moving", `epochs still ended`) {
		return
	}
	for seed := range uint64(5) { // Some clusters settle by luck.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := beginWithTwoSlowNodes(t, 0.4, seed)
			s.Run(15 * time.Second)
			ended := s.epochsIn(20 * time.Second)
			s.expect(ended == 0, "%d epochs still ended", ended)
		})
	}
}
