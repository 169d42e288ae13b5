//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/node"
)

func TestABusyClusterSoonReplacesASilentFollower(t *testing.T) {
	if knownbug.Expect(t, "busy-cluster-keeps-a-silent-follower", `is still a replica of \d+ shards`) {
		return
	}
	s := beginBusy(t, 0, 80, node.Tuning{})
	silent := s.bystander()
	silent.Pause()
	s.Run(6 * time.Second)
	_, replicates := s.roles(silent)
	s.expect(replicates == 0, "the silent node is still a replica of %d shards", replicates)
}
