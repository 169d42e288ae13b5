//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

func TestOneLateNodeMakesTheClusterPatientForAWhile(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(30 * time.Second)
	late := s.Leader()
	late.Pause()
	s.Run(140 * time.Millisecond)
	late.Resume()
	s.Run(100 * time.Millisecond)
	s.expect(!s.hiccup(), "the writer was deposed, in a cluster that had just been late")

	s.Run(time.Minute)
	took := s.failoverTakes()
	s.expect(took < 130*time.Millisecond, "the delays were never forgotten: a failover took %v", took)
	s.Run(10 * time.Second)
	s.expect(s.hiccup(), "the delays were never forgotten: a writer that had not stalled before was waited for")
}

func TestFalseAlarmsLengthenThatNodesTimeoutOnly(t *testing.T) {
	s := beginApart(t, sim.Config{})
	noisy := s.Writer(0)
	s.Run(30 * time.Second)
	s.stall(250*time.Millisecond, time.Minute, noisy)
	s.stall(250*time.Millisecond, time.Minute, noisy)
	epoch := s.Epoch(0)
	s.expect(epoch == 5 && s.Writer(0) == noisy, "the shard did not leave and return twice")
	s.stall(250*time.Millisecond, time.Minute, noisy)
	s.expect(s.Epoch(0) == epoch, "the same stall raised a third alarm")

	took := s.failoverTakes()
	s.expect(took < 400*time.Millisecond, "its crash took %v", took)
	s.Run(10 * time.Second)
	took = s.failoverTakes()
	s.expect(took < 100*time.Millisecond, "the crash of a node that never stalled took %v", took)
}

func TestAStallIsForgottenInTime(t *testing.T) {
	s := begin(t, sim.Config{})
	noisy := s.Writer(0)
	s.stall(200*time.Millisecond, time.Minute, noisy) // With room, one stall alone lengthens no timeout.
	s.stall(200*time.Millisecond, 10*time.Minute, noisy)
	s.expect(s.Writer(0) == noisy, "the shard did not return")
	atMost(s, "failover", s.failoverTakes(), 240*time.Millisecond)
}
