package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories two histories of one cluster run at once, and come to hear of each other.

// expectSuperseded wants these nodes to stop within two seconds, as the members that they were.
func (s *story) expectSuperseded(nodes ...*sim.Node) {
	s.t.Helper()
	s.Run(2 * time.Second)
	for _, n := range nodes {
		s.expect(!n.Running() && errors.Is(n.Err, node.ErrSuperseded), "%v has not given way to the other history: %v", n, n.Err)
	}
}

// chooseSuperseded follows the runbook for going on with the history that has stopped.
func (s *story) chooseSuperseded(nodes ...*sim.Node) {
	for _, n := range s.Others(nodes...) {
		n.Crash()
	}
	s.Run(time.Second)
	for _, n := range nodes {
		n.Disk.Superseded = nil
		n.Start()
	}
	s.Run(3 * time.Second)
	if slices.ContainsFunc(nodes, advisesVouching) {
		s.vouch(nodes...)
	}
	s.client = s.NewClientOf(nodes...)
}

// startCopies starts a copy of each disk on a new machine. The copies know only of each other.
func (s *story) startCopies(of []*sim.Node) (copies []*sim.Node) {
	var addrs []string
	for _, n := range of {
		copied := s.AddMachine()
		copied.Disk, copies, addrs = n.Disk.Clone(), append(copies, copied), append(addrs, copied.Addr)
	}
	s.Isolate(copies...)
	for _, n := range copies {
		n.Join = addrs
		n.Start()
	}
	return copies
}

func TestOldMachinesThatStartBesideAMovedClusterStop(t *testing.T) {
	for name, unreached := range map[string]int{"all are in reach": 0, "one is in reach": 2} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.WaivePromises() // The checkers know of one history.
			s.save("shared")
			old := slices.Clone(s.Nodes)
			for _, n := range old {
				n.Crash()
			}
			moved := s.startCopies(old)
			s.NewClientOf(moved...).Append(orders, "moved").Must()
			for range 5 { // The old map gets ahead of the new one.
				for _, n := range old {
					n.Crash()
					n.Start()
				}
				s.Run(3 * time.Second)
			}
			s.Heal()
			for _, n := range old[:unreached] {
				for _, other := range moved {
					s.Cut(n, other)
				}
			}
			s.expectSuperseded(old...)
			says := func(n *sim.Node) bool { return strings.Contains(fmt.Sprint(n.Status().Advice), "were told to stop") }
			s.expect(slices.ContainsFunc(moved, says), "the moved cluster doesn't say what has happened")
			s.expectList(s.NewClientOf(moved...).Read(orders), "shared", "moved")
		})
	}
}

func TestOfTwoCopiesTheLaterGoesOn(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaivePromises() // The checkers know of one history.
	s.save("shared")
	old := slices.Clone(s.Nodes)
	for _, n := range old {
		n.Crash()
	}
	first := s.startCopies(old)
	s.Run(5 * time.Second)
	second := s.startCopies(old)
	s.Run(5 * time.Second)
	first[0].Join = []string{second[0].Addr}
	first[0].Restart()
	s.Run(5 * time.Second)
	s.Heal()
	s.expectSuperseded(first...)
	s.NewClientOf(second...).Append(orders, "after").Must()
}

// Both sides have written, and the parent's disks have checkpoints of theirs.
// The parent starts a little later, so those lie beyond the moved cluster's leap, which doesn't overrule them.
func TestDisksOfAMovedClustersParentBringNothingOfTheirOwn(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{CheckpointBytes: 1}})
	s.WaivePromises() // The checkers know of one history.
	s.save("shared")
	old := slices.Clone(s.Nodes)
	for _, n := range old {
		n.Crash()
	}
	moved := s.startCopies(old)
	s.Run(500 * time.Millisecond)
	for _, n := range old {
		n.Start()
	}
	s.client = s.NewClientOf(old...)
	s.saveMany(300)
	s.Run(5 * time.Second)
	s.client = s.NewClientOf(moved...)
	events := append([]string{"shared"}, s.saveMany(3)...)
	s.Heal()
	s.expectSuperseded(old...)
	for i, n := range moved {
		n.Crash()
		old[i].MoveDiskTo(n)
		n.Disk.LoseIdentity()
		n.Start()
		s.Run(20 * time.Second)
		s.expect(n.Applied(0) == moved[(i+1)%len(moved)].Applied(0), "%v has a state at %d", n, n.Applied(0))
	}
	s.expectList(s.client.Read(orders), events...)
}
