package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func (s *story) beginDrain(n *sim.Node) {
	s.t.Helper()
	s.insist(&api.Admin{Drain: n.Addr}, func() bool { return s.state(n) == shardmap.Draining })
}

func (s *story) undrain(n *sim.Node) {
	s.t.Helper()
	s.insist(&api.Admin{Undrain: n.Addr}, func() bool { return s.state(n) == shardmap.Active })
}

// reportsMemberChange reports whether some running node says that a change of members is half done.
func (s *story) reportsMemberChange() bool {
	isChange := func(p *api.Problem) bool { return p.Kind == api.ProblemMemberChange.Name }
	return slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Running() && slices.ContainsFunc(n.Status().Findings, isChange) })
}

func TestADrainIsCalledOff(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "half way": 300 * time.Millisecond, "after its copies have gone": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4, Shards: manyShards})
			events := s.saveMany(30)
			check := s.underLoad()
			n := s.Writer(s.ShardOf(orders))
			s.beginDrain(n)
			s.Run(wait)
			s.expect(!s.reportsMemberChange(), "a drain that has just begun is reported")
			s.undrain(n)
			s.Settle()
			s.expect(s.homeOf(n) >= manyShards/2, "it is a home of %d shards", s.homeOf(n))
			check()
			s.end(events...)
		})
	}
}

func TestADrainedNodeThatRestartsIsReportedUntilItIsUndrained(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Shards: manyShards})
	n := s.Nodes[3]
	s.beginDrain(n)
	s.Settle()
	n.Stop()
	n.Start()
	s.untilSaid("takes no shards", "node undrain "+n.Addr)
	s.until(func() bool { return n.Status().Ready }) // Or a StatefulSet would update no other pod.
	s.undrain(n)
	s.Settle()
	s.expect(s.homeOf(n) > 0 && !s.reportsMemberChange(), "it is not back in service")
}

func TestARemovedNodeThatKeepsStartingIsReportedUntilItHasAnEmptyDisk(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	n := s.Nodes[3]
	s.beginDrain(n)
	s.Settle()
	n.Stop()
	s.remove(n)
	s.expect(!s.reportsMemberChange(), "a finished change is reported")
	for range 2 {
		n.Start()
		s.untilSaid(n.Addr+" was removed", "empty data directory")
		s.Run(timing.RemovedCallMemory + time.Second)
	}
	s.expect(s.reportsMemberChange(), "a node in a crash loop is forgotten between its starts")
	n.Wipe()
	n.Start()
	s.until(func() bool { return s.Map().Has(n.ID()) && !s.reportsMemberChange() })
}
