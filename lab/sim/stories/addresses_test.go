package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// In these stories whoever answers at an address is not who the map has there.

// misdirect has all that a node sends to one machine arrive at another.
func (s *story) misdirect(sender, meant, reached *sim.Node) *sim.Rule {
	return s.Drop(all(from(sender), to(meant), func(m sim.Message) bool {
		m.To = reached
		s.After(time.Millisecond, func() { s.Deliver(m) })
		return true
	}))
}

func TestNodesThatSwapAddressesLoseNoDisk(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	a, b, c := s.cast()
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.misdirect(a, b, c)
	s.misdirect(a, c, b)
	s.misdirect(b, c, b)
	s.misdirect(c, b, c)
	for _, n := range s.Nodes {
		n.Start()
	}
	s.expect(!s.Try(5*time.Second, func() bool { return len(a.Status().Losses) > 0 }), "sound disks are called lost")
	s.end("kept")
}

func TestAnotherNodesAnswerExcusesNoVoterFromTheCheck(t *testing.T) {
	s := begin(t, sim.Config{})
	absent, forgetful, stale := s.cast()
	old := forgetful.Disk.Clone()
	s.commitWithout(stale, "on two")
	absent.Crash()
	forgetful.Crash()
	forgetful.Disk = old
	s.Heal()
	s.misdirect(forgetful, absent, stale)
	forgetful.Start()
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "two voters that lack a commit have gone on")
	s.end("on two")
}

func TestAFarewellThatGoesAstrayIsNotKept(t *testing.T) {
	s := begin(t, sim.Config{})
	stopped, a, b := s.castVoters()
	kept := s.overhear(all(standings, func(m sim.Message) bool { return m.RaftStatus.HoldsFarewell }))
	s.Drop(func(m sim.Message) bool {
		if m.StatusRequest == nil || m.StatusRequest.Farewell == nil {
			return false
		}
		m.To = map[*sim.Node]*sim.Node{a: b, b: a}[m.To]
		s.Deliver(m)
		return true
	})
	stopped.Stop()
	s.expect(len(*kept) == 0, "a node that was not asked to keeps the farewell")
}
