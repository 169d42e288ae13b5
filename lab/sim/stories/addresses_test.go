package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/overview"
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

// wipeTheFounders has every --join list the three nodes of one zone, and wipes those.
func (s *story) wipeTheFounders() (zone []*sim.Node) {
	zone = []*sim.Node{s.Nodes[0], s.Nodes[3], s.Nodes[6]}
	for _, n := range s.Nodes {
		n.Join = []string{zone[0].Addr, zone[1].Addr, zone[2].Addr}
	}
	s.save("kept")
	for _, n := range zone {
		n.Wipe()
	}
	s.Run(10 * time.Second)
	return zone
}

// wipeFoundersWithoutAZone is for the stories of what keeps founders from founding if their zone doesn't.
func (s *story) wipeFoundersWithoutAZone() []*sim.Node {
	founders := s.wipeTheFounders()
	for _, n := range founders {
		n.SetZone("")
	}
	return founders
}

func TestFoundersThatAreCutOffCanBeForbiddenToFound(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	s.expectList(overview.Advice(askAll(s.Nodes...)))
	zone := s.wipeFoundersWithoutAZone()
	s.Isolate(zone...)
	for _, n := range zone {
		n.JoinOnly = n == zone[2]
		n.Start()
	}
	s.Run(5 * time.Second)
	s.untilSaid("--join-only")
	s.end("kept")
	s.expect(len(zone[0].Status().Advice) == 1 && len(zone[2].Status().Advice) == 0, "status advises %q", overview.Advice(askAll(zone...)))
}

// A dead member of one cluster has left its address to a founder of another.
func TestFoundersIgnoreTheCallsOfAClusterThatTheyDoNotMean(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaivePromises() // The checkers know of one cluster.
	founders := []*sim.Node{s.Nodes[2], s.AddNode(), s.AddNode()}
	for _, n := range founders {
		n.Wipe()
		n.Join = []string{founders[0].Addr, founders[1].Addr, founders[2].Addr}
		n.Start()
	}
	s.until(func() bool { return founders[0].Map() != nil })
	s.expect(founders[0].Map().Cluster != s.Map().Cluster, "it joined a cluster that it was not told to")
}

func TestASecondClusterSaysSoOnceTheFirstCallsIt(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeFoundersWithoutAZone()
	s.WaivePromises()
	s.Isolate(zone...)
	for _, n := range zone {
		n.Start()
	}
	s.Run(3 * time.Second)
	s.Heal()
	s.untilSaid("second cluster", "--join-only")
}

// The operator has not added --join-only.
func TestFoundersThatAreWipedAndCutOffFoundNoSecondCluster(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeTheFounders()
	s.WaivePromises()
	s.Isolate(zone...)
	for _, n := range zone {
		n.Start()
	}
	s.expect(!s.Try(5*time.Second, func() bool { return zone[0].Map() != nil }), "a second cluster was founded")
	s.end("kept")
}

func TestFoundersWithoutAZoneThatAreWipedAndCutOffFoundNoSecondCluster(t *testing.T) {
	if knownbug.Expect(t, "wiped-founders-without-a-zone", "a second cluster was founded") {
		return
	}
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeFoundersWithoutAZone()
	for _, n := range zone {
		n.Start() // They join again, and are now members without a zone.
	}
	s.Settle()
	s.WaivePromises()
	s.Isolate(zone...)
	replaceDisks(zone...)
	s.expect(!s.Try(5*time.Second, func() bool { return zone[0].Map() != nil }), "a second cluster was founded")
	s.end("kept")
}

func TestFoundersThatAreAllInOneZoneFoundACluster(t *testing.T) {
	if knownbug.Expect(t, "founders-of-one-zone", "no cluster was founded") {
		return
	}
	s := begin(t, sim.Config{Zones: 1, Unfounded: true})
	for _, n := range s.Nodes {
		n.Start()
	}
	s.expect(s.Try(time.Minute, func() bool { return s.Map() != nil }), "no cluster was founded")
}

func TestFoundersThatAreAllInOneZoneSayWhyTheyFoundNothing(t *testing.T) {
	s := begin(t, sim.Config{Zones: 1, Unfounded: true})
	for _, n := range s.Nodes {
		n.Start()
	}
	s.Run(5 * time.Second)
	s.expect(s.Map() == nil, "a cluster was founded")
	s.untilSaid(`in zone "zone0"`, "list a node of another zone", "leave out --zone")

	s.Nodes[2].Crash()
	s.Nodes[2].SetZone("another")
	s.Nodes[2].Start()
	s.Settle()
}

// A member keeps its zone without the flag, but an empty disk doesn't.
func TestStatusWarnsOfFoundersOfOneZoneThatNoLongerNameIt(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeTheFounders()
	for _, n := range zone {
		n.Start()
	}
	s.Settle()
	s.expectList(overview.Advice(askAll(s.Nodes...)))
	zone[0].Stop()
	zone[0].SetZone("")
	zone[0].Start()
	s.Settle()
	s.expect(len(zone[0].Status().Advice) == 1, "status advises %q", zone[0].Status().Advice)
}
