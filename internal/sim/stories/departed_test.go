package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/sim"
)

// In these stories an old disk names voters that have since been retired, and
// machines with empty disks have been started at their addresses.

// retire drains a voter, stops it and removes it.
func (s *story) retire(n *sim.Node) {
	s.t.Helper()
	s.insist(&api.Admin{Drain: n.Addr}, func() bool { return !slices.Contains(s.Voters(), n) })
	s.Run(5 * time.Second)
	n.Stop()
	s.remove(n)
}

// The empty disks stand for both of the other voters that x knows of, so it asks nobody.
func TestEmptyDisksAtRetiredVotersAddressesPassNoCheck(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	x, p, q := s.castVoters()
	old := x.Disk.Clone()
	s.retire(p)
	s.retire(q)
	s.Settle()
	others := s.Others(x, p, q)
	witness, stale := others[0], others[1]
	s.commitWithout(stale, "on two")

	witness.Crash()
	x.Crash()
	x.Disk = old
	s.Isolate(p, q)
	s.Mend(x, p)
	s.Mend(x, q)
	replaceDisks(p, q)
	x.Start()
	s.Run(time.Second)
	s.Mend(x, stale)
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "two voters that lack a commit have gone on")
}
