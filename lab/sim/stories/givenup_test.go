package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// Their notes prove their disks, so they need not wait for the survivor, who would tell them of the recovery.
func TestCrashedVotersThatWereGivenUpDoNotReviveTheirHistory(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	s.WaivePromises()
	survivor, lost := s.Nodes[0], s.Nodes[1:]
	for _, n := range lost {
		n.Kill()
	}
	s.Run(3 * time.Second)
	s.recover(lost...)
	for _, n := range lost {
		n.Start()
	}
	s.Run(10 * time.Second)
	for _, n := range lost {
		s.expect(!n.Running() || n.Map().Includes(survivor.Map().History()), "%v runs on in the history that was given up", n)
	}
}
