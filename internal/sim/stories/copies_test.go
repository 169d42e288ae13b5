package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/sim"
)

// These stories are about what a clean status promises: three disks have each retained record.

func TestAStandInHoldsTheThirdCopyForAsLongAsAProbationLasts(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	_, _, home := s.cast()
	isReplica := func() bool { return slices.Contains(s.Replicas(0), home) }
	for range 5 {
		s.RunUntil(2*sim.Patience, isReplica)
		s.Run(5 * time.Second)
		home.Kill()
		s.until(func() bool { return !isReplica() })
		home.Start()
	}
	s.save("while it waits")
	began := s.Now()
	s.AwaitRepair()
	s.expect(s.Now()-began > sim.Patience, "the probation was over after %v", s.Now()-began)
}
