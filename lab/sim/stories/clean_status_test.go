package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/lab/sim"
)

// Tests on real processes must excuse what status says of a node that the machine has stalled. These stories excuse nothing.

// throughout checks something every few milliseconds, for a time.
func (s *story) throughout(d time.Duration, check func()) {
	for end := s.Now() + d; s.Now() < end; s.Run(5 * time.Millisecond) {
		check()
	}
}

func TestStatusIsCleanFromTheMomentThatEveryNodeIsRepaired(t *testing.T) {
	for name, upset := range map[string]func(*story) (running []*sim.Node){
		"a move": func(s *story) []*sim.Node {
			old := slices.Clone(s.Nodes)
			for _, n := range old {
				n.Kill()
			}
			return s.move(old...)
		},
		"a recovery": func(s *story) []*sim.Node {
			survivor := s.Nodes[0]
			lost := s.keepOnly(survivor)
			added := s.addNodesTo(survivor)
			s.recover(lost...)
			return append(added, survivor)
		},
		"a raised floor, as in a restore": func(s *story) []*sim.Node {
			s.until(s.raiseFloor().IsFinal)
			s.appendEverywhere()
			return s.Nodes
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Shards: 4})
			s.save("before")
			running := upset(s)
			s.until(func() bool {
				served := 0
				for _, n := range running {
					status := n.Status()
					if !status.Ready || status.RepairShards > 0 || len(status.Problems) > 0 || status.MapVersion != running[0].Status().MapVersion {
						return false
					}
					for _, shard := range status.Shards {
						if shard.Serving {
							served++
						}
					}
				}
				return served == len(s.Map().Shards)
			})
			s.throughout(5*time.Second, func() { s.expectList(s.StatusProblems()) })
		})
	}
}

func TestNoRunningNodeIsCalledCutOffWhileStatusAdvisesVouching(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		for _, gap := range []time.Duration{0, 30 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprintf("%d nodes start %v apart", nodes, gap), func(t *testing.T) {
				s := begin(t, sim.Config{Nodes: nodes, Shards: 10})
				s.save("before")
				running := s.Others(s.Voters()[0])
				s.cutPower(s.Nodes...)
				for _, n := range running {
					s.Run(gap)
					n.Start()
				}
				s.Run(100 * time.Millisecond) // The last one is rightly unheard until its first heartbeats.
				s.until(func() bool { return slices.ContainsFunc(running, advisesVouching) })
				s.throughout(5*time.Second, func() {
					var status client.Status
					for _, n := range running {
						status.Nodes = append(status.Nodes, n.Status())
					}
					s.expectList(overview.CutOff(status))
				})
			})
		}
	}
}
