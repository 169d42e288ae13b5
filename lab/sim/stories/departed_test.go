package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/lab/sim"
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

func TestAnotherClusterAtTheRetiredFoundersAddressesStopsNoMember(t *testing.T) {
	for name, c := range map[string]struct {
		retired, foreign int
		losesRaftLog     bool
	}{
		"at all three":                 {retired: 3},
		"at one that is not removed":   {retired: 2, foreign: 2},
		"and it has lost its Raft log": {retired: 3, losesRaftLog: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			founders := slices.Clone(s.Nodes)
			member, _, _ := s.AddNode(), s.AddNode(), s.AddNode()
			s.Settle()
			for _, n := range founders[:c.retired] {
				s.retire(n)
			}
			s.WaivePromises() // The checkers know of one cluster.
			other := sim.New(t, sim.Config{Seed: ^*seed})
			for i, n := range founders[c.foreign:] {
				if n.Running() {
					n.Stop()
				}
				n.Disk = other.Nodes[c.foreign+i].Disk
				n.Start()
			}
			s.Run(10 * time.Second)
			s.Isolate(append(founders, member)...)
			s.Run(10 * time.Second)
			s.expect(member.Running(), "it stopped with %v", member.Err)
			if member.Crash(); c.losesRaftLog {
				member.Disk.DamageRaftLog(1 << 20)
			}
			member.Start()
			s.Run(time.Second)
			s.Heal()
			s.Run(10 * time.Second)
			s.expect(member.Running() && member.Status().Ready, "it is not back: %v", member.Err)
		})
	}
}

func TestTwoDrainedVotersThatWereStoppedTogetherCanBeRemoved(t *testing.T) {
	removeTwoDrainedVoters(t, func(*story, []*sim.Node) {})
}

func TestTwoDrainedVotersCanBeRemovedAfterTheOthersRestart(t *testing.T) {
	removeTwoDrainedVoters(t, func(s *story, others []*sim.Node) {
		for _, n := range others {
			n.Restart()
			s.Run(2 * time.Second)
		}
	})
}

func removeTwoDrainedVoters(t *testing.T, meanwhile func(s *story, others []*sim.Node)) {
	s := begin(t, sim.Config{Nodes: 5})
	_, p, q := s.castVoters()
	s.drain(p)
	s.drain(q)
	s.until(func() bool {
		status := askAll(s.Nodes...)
		return overview.DrainRemaining(status, p.Addr)+overview.DrainRemaining(status, q.Addr) == ""
	})
	p.Stop()
	q.Stop()
	meanwhile(s, s.Others(p, q))
	s.Run(5 * time.Second)
	var err error
	for range 10 {
		err = s.client.Admin(s.Leader(), &api.Admin{Remove: p.Addr}).Wait().Err
		s.Run(100 * time.Millisecond)
	}
	s.expect(!s.Map().Has(p.ID()), "the removal gives %v", err)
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
