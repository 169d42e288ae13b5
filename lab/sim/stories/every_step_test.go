//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// A voter must go, and at each step of its replacement the spare fails.
func TestTheVotersOutliveAFaultAtEveryStepOfAChange(t *testing.T) {
	faults := map[string]func(*story, *sim.Node){
		"dies":     func(_ *story, n *sim.Node) { n.Crash() },
		"freezes":  func(_ *story, n *sim.Node) { n.Pause() },
		"stalls":   func(_ *story, n *sim.Node) { n.StallDisk() },
		"slows":    func(_ *story, n *sim.Node) { n.SyncTime = 40 * time.Millisecond },
		"restarts": func(_ *story, n *sim.Node) { n.Restart() },
	}
	causes := map[string]func(*story, *sim.Node){
		"dead": faults["dies"], "stalled": faults["stalls"], "drained": func(s *story, n *sim.Node) {
			s.client.Admin(s.Leader(), &api.Admin{Drain: n.Addr})
		},
	}
	for cause, start := range causes {
		for fault, strike := range faults {
			for step := range 4 {
				t.Run(fmt.Sprintf("a voter is %s, and the spare %s at step %d", cause, fault, step), func(t *testing.T) {
					s := begin(t, sim.Config{Nodes: 6, Zones: 3})
					s.Every(100*time.Millisecond, func() { s.client.Append(orders, s.client.Unique()) })
					_, _, leaving := s.castVoters()
					spare := s.spareIn(leaving.Zone())
					start(s, leaving)
					s.Seal(0) // Any change of the map shows a stall.
					s.untilStepOfChange(step)
					strike(s, spare)
					s.Run(6 * time.Second)
					s.expectVotersAtRest(leaving)
					s.expect(fault == "slows" || fault == "restarts" || !s.hasVote(spare), "%v keeps its vote", spare)
				})
			}
		}
	}
}

// A drained voter still works, so here any one node may fail.
func TestTheVotersOutliveAnyNodeAtEveryStepOfADrain(t *testing.T) {
	for victim := range 5 {
		for step := range 4 {
			t.Run(fmt.Sprintf("node %d dies at step %d", victim, step), func(t *testing.T) {
				s := begin(t, sim.Config{Nodes: 5})
				leader, _, leaving := s.castVoters()
				s.client.Admin(leader, &api.Admin{Drain: leaving.Addr})
				s.untilStepOfChange(step)
				s.Nodes[victim].Crash()
				s.Run(5 * time.Second)
				s.expectVotersAtRest(leaving, s.Nodes[victim])
			})
		}
	}
}
