//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// Its map still has the founders, so another cluster at their addresses looks like a wrong directory.
func TestANodeThatWasDownWhileTheFoundersRetiredRejoins(t *testing.T) {
	for name, knowsTheOthers := range map[string]bool{"it is cut off from the others": true, "it knows none of the others": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			founders := slices.Clone(s.Nodes)
			member := s.AddNode()
			if s.Settle(); !knowsTheOthers {
				member.Crash()
			}
			_, _, _ = s.AddNode(), s.AddNode(), s.AddNode()
			if s.Run(5 * time.Second); knowsTheOthers {
				member.Crash()
			}
			for _, n := range founders {
				s.insist(&api.Admin{Drain: n.Addr}, func() bool { return !s.hasVote(n) })
				s.Run(5 * time.Second)
				n.Stop()
				s.insist(&api.Admin{Remove: n.Addr, Force: true}, func() bool { return !s.Map().Has(n.ID()) })
			}
			s.WaivePromises() // The checkers know of one cluster.
			other := sim.New(t, sim.Config{Seed: ^*seed})
			for i, n := range founders {
				n.Disk = other.Nodes[i].Disk
				n.Start()
			}
			s.Isolate(append(founders, member)...)
			member.Start()
			if s.Run(500 * time.Millisecond); knowsTheOthers {
				s.Run(10 * time.Second)
			}
			s.Heal()
			s.Run(10 * time.Second)
			s.expect(member.Running() && member.Status().Ready, "it is not back: %v", member.Err)
		})
	}
}

func TestANodeThatMissedTheFoundersRetirementOutlastsAPartition(t *testing.T) {
	s := begin(t, sim.Config{})
	founders := slices.Clone(s.Nodes)
	member := s.AddNode()
	s.Settle()
	member.Crash()
	_, _, _ = s.AddNode(), s.AddNode(), s.AddNode()
	s.Run(5 * time.Second)
	for _, n := range founders {
		s.insist(&api.Admin{Drain: n.Addr}, func() bool { return !s.hasVote(n) })
		s.Run(5 * time.Second)
		n.Stop()
		s.insist(&api.Admin{Remove: n.Addr, Force: true}, func() bool { return !s.Map().Has(n.ID()) })
	}
	s.WaivePromises() // The checkers know of one cluster.
	other := sim.New(t, sim.Config{Seed: ^*seed})
	for i, n := range founders {
		n.Disk = other.Nodes[i].Disk
		n.Start()
	}
	s.Isolate(append(founders, member)...)
	member.Start()
	s.Run(10 * time.Second)
	s.Heal()
	s.Run(10 * time.Second)
	s.expect(member.Running() && member.Status().Ready, "it is not back: %v", member.Err)
}
