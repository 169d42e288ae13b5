package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
)

func TestOnlyANodeThatIsWellTellsCallersOfANewSilence(t *testing.T) {
	silent := []string{"a"}
	for name, c := range map[string]struct {
		before, after node.Reach
		told          bool
	}{
		"a new silence":      {after: node.Reach{Silent: silent}, told: true},
		"another's":          {after: node.Reach{Silent: []string{"b"}}},
		"an earlier one":     {before: node.Reach{Silent: silent}, after: node.Reach{Silent: []string{"a", "b"}}},
		"from a minority":    {after: node.Reach{Silent: silent, Minority: true}},
		"during an overload": {after: node.Reach{Silent: silent, Strained: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var s Standbys
			s.Tell(c.before)
			fallen, told := s.await("a"), false
			s.Tell(c.after)
			select {
			case <-fallen:
				told = true
			case <-time.After(time.Minute):
			}
			if told != c.told {
				t.Errorf("%s: told is %v", name, told)
			}
		})
	}
}

func TestCallersSpreadOverTheNodesAFewAtATimeAndThenStay(t *testing.T) {
	for _, total := range []int{30, 1000} {
		synctest.Test(t, func(t *testing.T) {
			random, nodes, all := rand.New(rand.NewPCG(1, 2)), make([]callers, 4), make([]*caller, total)
			for i := range all {
				all[i] = nodes[i%2].join()
			}
			// run returns how many have moved.
			run := func(d time.Duration) (moves int) {
				for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(pulseEvery) {
					for _, i := range random.Perm(total) {
						count := all[i].turnToLook(time.Now())
						if other := &nodes[random.IntN(len(nodes))]; count > 0 && other.hasRoomBeside(int64(count)) {
							all[i].leave()
							all[i] = other.join()
							moves++
						}
					}
				}
				return moves
			}
			if moves := run(settledAfter + time.Second); moves > max(total/20, 8) {
				t.Errorf("%d of %d have moved in a second", moves, total)
			}
			run(2 * time.Minute)
			var counts []int64
			for i := range nodes {
				counts = append(counts, nodes[i].count.Load())
			}
			if moves := run(time.Minute); moves > 0 || slices.Max(counts) > slices.Min(counts)*5/4+2 {
				t.Errorf("the nodes have %v, and %d more have moved", counts, moves)
			}
		})
	}
}
