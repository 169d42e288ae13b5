//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

func TestFoundersThatAClusterIsCallingJoinIt(t *testing.T) {
	for name, called := range map[string][]int{"all are called": {0, 1, 2}, "only the last is": {2}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 9, Zones: 3, Shards: 4})
			zone := s.wipeFoundersWithoutAZone()
			for i, n := range zone {
				for _, other := range s.Others(zone...) {
					s.CutOneWay(n, other) // They can't even ask what the call was about.
					if !slices.Contains(called, i) {
						s.CutOneWay(other, n)
					}
				}
				n.Start()
			}
			s.Run(5 * time.Second)
			s.end("kept")
		})
	}
}
