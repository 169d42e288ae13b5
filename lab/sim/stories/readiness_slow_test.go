//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

func TestABusyClusterSoonReplacesASilentFollower(t *testing.T) {
	t.Parallel()
	s := beginBusy(t, 0, 80, node.Tuning{})
	silent := s.bystander()
	silent.Pause()
	s.Run(time.Second)
	_, replicates := s.roles(silent)
	s.expect(replicates == 0, "the silent node is still a replica of %d shards", replicates)

	s.Leader().Crash()
	s.Run(2 * time.Second)
	for id, shard := range s.Map().Shards {
		writer := s.NodeOf(shard.Open().Writer().Node)
		s.expect(writer != silent && writer.Running(), "shard %d has not failed over", id)
	}
}

func TestANodeMayCrashWhileAnotherIsStopping(t *testing.T) {
	for _, gap := range []time.Duration{0, 5, 20, 60, 110, 250} {
		t.Run(fmt.Sprint(gap*time.Millisecond), func(t *testing.T) {
			eachPair(t, func(s *story, first, second *sim.Node) {
				first.Terminate()
				s.Run(gap * time.Millisecond)
				second.Crash()
				s.until(func() bool { return !first.Running() })
				atMost(s, "longest wait", s.longestAppend(), time.Second)
			})
		})
	}
}
