package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestNodesThatWereGivenUpAcknowledgeNothingWhileTheyAreCutOff(t *testing.T) {
	if knownbug.Expect(t, "two-histories-serve-until-they-meet", `acknowledged an append`) {
		return
	}
	s := begin(t, sim.Config{})
	lone := s.Replicas(0)[2]
	working := s.Others(lone)
	s.closeWithout(lone)
	caller := s.NewClientOf(working[0])
	caller.Cut(lone)
	s.WaivePromises()
	s.Run(5 * time.Second)
	s.recover(working...)
	s.expect(caller.Append(orders, caller.Unique()).Wait().Err != nil, "the history that was given up acknowledged an append")
}
