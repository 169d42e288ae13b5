//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

func TestACleanRestartBesideAStalledVoterNeedsNoOperator(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += 500 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			s.writeToAllShards()
			_, stopped, stalled := s.castVoters()
			stalled.StallDisk()
			s.Seal(0)
			s.Run(delay)
			stopped.Stop()
			s.Run(2 * time.Second)
			stopped.Start()
			s.Run(10 * time.Second)
			s.expectVotersAtRest(stalled)
		})
	}
}

func TestTwoVotersGoOnBesideOneInACrashLoop(t *testing.T) {
	for run := range uint64(5) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, sim.Config{Seed: *seed<<32 + run, Nodes: 5, Shards: manyShards})
			looping, spare := s.Leader(), s.Others(s.Voters()...)[0]
			s.loopCrashes(looping)
			s.Run(10 * time.Second)
			unready := 0
			for range 500 {
				if s.Run(7 * time.Millisecond); !spare.Status().Ready {
					unready++
				}
			}
			s.expect(unready < 250, "a healthy node was not ready %d times of 500", unready)
			s.expectVotersAtRest(looping)
		})
	}
}
