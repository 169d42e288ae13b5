package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// Their notes prove their disks, so they need not wait for the survivor, who would tell them of the recovery.
func TestCrashedVotersThatWereGivenUpDoNotReviveTheirHistory(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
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

// A survivor that has restarted often lacks the last entry, so the disks that it gives up are from beyond the fork.
func TestCrashedVotersFromBeyondTheForkDoNotReviveTheirHistory(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes})
			survivor := s.Replicas(0)[2]
			lost := s.Others(survivor)
			s.closeWithout(survivor)
			caller := s.NewClientOf(lost[0])
			s.Run(time.Second)
			for _, n := range lost {
				n.Kill()
			}
			s.Heal()
			caller.Cut(survivor)
			s.Run(3 * time.Second)
			s.recover(lost...)
			for range 2 { // A supervisor starts them again after they exit.
				for _, n := range lost {
					n.Start()
				}
				stray := caller.Append(orders, caller.Unique())
				s.Run(10 * time.Second)
				for _, n := range lost {
					s.expect(!n.Running(), "%v runs on in the history that was given up", n)
				}
				s.expect(stray.Wait().Err != nil, "the history that was given up acknowledged an append")
			}
		})
	}
}

func TestNodesThatAMistakenRecoveryGaveUpCanRestartInTurnOnceTheyAreChosen(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes})
			lone := s.Replicas(0)[2]
			working := s.Others(lone)
			s.closeWithout(lone)
			s.Run(5 * time.Second)
			s.recover(working...)
			s.Heal()
			s.expectSuperseded(working...)
			s.chooseSuperseded(working...)
			for _, n := range working {
				s.Run(5 * time.Second)
				n.Kill()
				n.Start()
			}
			s.Run(5 * time.Second)
			for _, n := range working {
				s.expect(n.Running(), "%v has stopped: %v", n, n.Err)
			}
		})
	}
}

// In each case the old history has had no quorum since before the recovery, and its voters hear of that as soon as they can work again.
func TestVotersThatWereGivenUpInAnOutageDoNotReviveTheirHistory(t *testing.T) {
	for name, outage := range map[string]struct{ begin, end func(*story, *sim.Node) }{
		"frozen":  {func(_ *story, n *sim.Node) { n.Pause() }, func(_ *story, n *sim.Node) { n.Resume() }},
		"cut off": {func(s *story, n *sim.Node) { s.Isolate(n) }, func(s *story, _ *sim.Node) { s.Heal() }},
		"killed, with slow disks": {func(_ *story, n *sim.Node) { n.Kill() }, func(_ *story, n *sim.Node) {
			n.Start()
			n.SlowDisk(400 * time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			survivor := s.Replicas(0)[2]
			lost := s.Others(survivor)
			s.closeWithout(survivor)
			caller := s.NewClientOf(lost[0])
			s.Run(5 * time.Second)
			s.Heal()
			for _, n := range lost {
				outage.begin(s, n)
			}
			caller.Cut(survivor)
			s.Run(5 * time.Second)
			s.recover(lost...)
			for _, n := range lost {
				outage.end(s, n)
			}
			s.Run(10 * time.Second)
			for _, n := range lost {
				s.expect(!n.Running(), "%v runs on in the history that was given up", n)
			}
		})
	}
}
