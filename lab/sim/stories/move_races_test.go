package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a move meets another move, or work that the stop has left half done.

// rotate gives each machine the disk of the next, and the last that of the first. All are left stopped.
func (s *story) rotate(machines ...*sim.Node) {
	spare := s.AddMachine()
	free := spare
	for _, n := range machines {
		n.MoveDiskTo(free)
		free = n
	}
	spare.MoveDiskTo(free)
}

// untilMoved waits until each of these nodes has a map with its new address, and wants no disk to have been given up.
func (s *story) untilMoved(nodes ...*sim.Node) {
	s.t.Helper()
	s.until(func() bool { return !slices.ContainsFunc(nodes, func(n *sim.Node) bool { return !n.Status().Ready }) })
	s.expect(len(s.Map().Gone) == 0 && !slices.ContainsFunc(s.Map().Shards, hasLoss), "something was given up")
	s.client = s.NewClientOf(nodes...)
}

func TestMembersExchangeAddressesWhileTheStoreWorks(t *testing.T) {
	for _, version := range []api.ClusterVersion{api.OldestClusterVersion, api.NewestClusterVersion} {
		for cycle := 2; cycle <= 4; cycle++ {
			t.Run(fmt.Sprintf("%d at version %d", cycle, version), func(t *testing.T) {
				s := begin(t, sim.Config{Nodes: 3 + cycle, Shards: 4, Tuning: node.Tuning{NewestVersion: version}})
				s.save("kept")
				others := s.Others(s.Voters()...)
				s.rotate(others...)
				s.startJoined(others...)
				s.untilMoved(others...)
				s.end("kept")
			})
		}
	}
}

func TestLatecomersToAMoveExchangeAddresses(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 4})
	s.save("kept")
	late := s.Others(s.Voters()...)
	s.rotate(late...)
	s.move(s.Voters()...)
	s.until(func() bool { return s.Map().History() != 0 })
	s.startJoined(late...)
	s.untilMoved(late...)
	s.end("kept")
}

func TestAStoppedClusterTakesAnyOfItsAddressesInAnyOrder(t *testing.T) {
	for run := range uint64(16) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, sim.Config{Seed: *seed<<32 + run, Nodes: 4 + int(run%4), Shards: 4})
			s.save("kept")
			for _, n := range s.Nodes {
				[]func(){n.Crash, n.Kill, n.Stop}[run%3]()
			}
			for range s.Rand.IntN(3) {
				s.Nodes[s.Rand.IntN(len(s.Nodes))].MoveDiskTo(s.AddMachine())
			}
			machines := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *sim.Node) bool { return n.ID() == 0 })
			shuffle := func() {
				s.Rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
			}
			shuffle()
			for cycle := range slices.Chunk(machines[s.Rand.IntN(3):], 2+s.Rand.IntN(3)) {
				s.rotate(cycle...)
			}
			shuffle()
			for _, n := range machines {
				s.startJoined(n)
				s.Run(s.Between(0, 4*time.Second))
			}
			s.untilMoved(machines...)
			s.end("kept")
		})
	}
}

// The leader sends an entry beside its own sync, and the power fails when only those that don't vote have it.
func TestMembersWithAnEntryThatNoVoterHasFollowAMove(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 4})
	s.save("kept")
	for _, n := range s.Voters() {
		n.StallDisk()
	}
	s.Dial(s.Leader()).Send(&api.Request{Admin: &api.Admin{Hold: 1}})
	s.Run(100 * time.Millisecond)
	s.untilMoved(s.move(slices.Clone(s.Nodes)...)...)
	s.end("kept")
}

func TestACursorFromAfterAnUnrecordedHandoverCarriesOverAMove(t *testing.T) {
	s := beginApart(t, sim.Config{})
	lost := s.handOverUnrecorded()
	seen := s.client.Append(orders, "in the planned epoch").Must().Response
	lost.Discard()
	s.untilMoved(s.move(slices.Clone(s.Nodes)...)...)
	s.save("after")

	w := s.client.Subscribe(watchFrom(seen))
	s.until(func() bool { return len(w.Entries) > 0 })
	s.expect(w.Resyncs == 0, "the watcher had to resync")
	s.expectList(w.Events(), "after")
}
