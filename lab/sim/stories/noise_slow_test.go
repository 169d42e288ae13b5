//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

func TestADistantZoneGetsItsCopiesAndItsVoteBackAfterAnOutage(t *testing.T) {
	for lost := range 2 {
		t.Run([]string{"the first zone is then lost", "the second"}[lost], func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12})
			distant := []*sim.Node{s.Nodes[2], s.Nodes[5]}
			s.stall(500*time.Millisecond, 15*time.Second, distant...)
			s.far(distant...)
			s.Run(5 * time.Second)
			s.stall(6*time.Second, 10*time.Second, distant...)
			s.expect(slices.ContainsFunc(s.Voters(), func(n *sim.Node) bool { return slices.Contains(distant, n) }), "the zone has no vote")
			s.Nodes[lost].Crash()
			s.Nodes[lost+3].Crash()
			s.longestAppend()
		})
	}
}

func TestAShardThatSlowsItsWriterComesToRest(t *testing.T) {
	for name, nodes := range map[string]int{"three nodes": 3, "five nodes": 5} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes, Shards: 15})
			s.Every(100*time.Millisecond, func() {
				writer := s.Writer(0)
				writer.Pause()
				s.After(70*time.Millisecond, writer.Resume)
			})
			s.Run(150 * time.Second)
			atMost(s, "epochs in the third minute and a half", s.epochsIn(90*time.Second), 7)
		})
	}
}

// A short cut moves nothing. One that costs a follower its place soon has no follower left to cost.
func TestAFlappingLinkSoonMovesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		nodes int
		cut   time.Duration
	}{"short cuts": {3, time.Second}, "long cuts": {5, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: test.nodes, Shards: 10})
			s.trickle()
			a, b := s.Nodes[0], s.Nodes[1]
			s.Every(12*time.Second, func() {
				s.Cut(a, b)
				s.After(test.cut, func() { s.Mend(a, b) })
			})
			s.Run(50 * time.Second)
			atMost(s, "epochs", s.epochsIn(40*time.Second), 0)
		})
	}
}
