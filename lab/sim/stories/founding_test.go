package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func (s *story) startAll() {
	for _, n := range s.Nodes {
		n.Start()
	}
}

// startAndInit starts every node, and runs `tideline init` on them all. It doesn't wait.
func (s *story) startAndInit() {
	s.startAll()
	s.Init(s.Nodes...)
}

// repeat sends a node an operator's request for as long as it says to try again, but for five seconds at most. It returns the last answer.
func (s *story) repeat(n *sim.Node, admin *api.Admin) *api.Response {
	s.t.Helper()
	call := s.Repeat(n, admin, 5*time.Second)
	s.Try(6*time.Second, call.IsFinal)
	return call.Answers[len(call.Answers)-1]
}

// expectRefused wants a node to refuse an operator's request for good, with these words.
func (s *story) expectRefused(n *sim.Node, admin *api.Admin, why string) {
	s.t.Helper()
	answer := s.repeat(n, admin)
	s.expect(answer.Code == api.Code_CONFLICT && strings.Contains(answer.Message, why), "the answer is %v", answer)
}

func TestEmptyNodesFoundNothingUntilTheyAreToldTo(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.startAll()
	s.Run(time.Minute)
	s.expect(s.Map() == nil, "a cluster was founded")
	s.untilSaid("tideline init --addr n1:7400,n2:7400,n3:7400")

	s.Init(s.Nodes...)
	s.Settle()
}

func TestFoundingWaitsForEveryFounder(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.Isolate(s.Nodes[2])
	s.startAndInit()
	s.Run(10 * time.Second)
	s.expect(s.Map() == nil, "two of three founded a cluster")
	s.untilSaid("waiting to meet " + s.Nodes[2].Addr)

	s.Heal()
	s.Settle()
}

func TestTwoNodesFoundNoCluster(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.startAll()
	s.expectRefused(s.Nodes[0], &api.Admin{Found: s.OrderFor(s.Nodes[:2]...)}, "3 nodes or more")
	s.expectRefused(s.Nodes[0], &api.Admin{Found: s.OrderFor(s.Nodes[0], s.Nodes[1], s.Nodes[1])}, "named twice")
}

func TestFoundersNeedNotHaveTheSameJoinList(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Unfounded: true})
	for _, n := range s.Nodes {
		n.Join = []string{n.Addr}
	}
	s.startAndInit()
	s.Settle()
}

func TestFoundersThatAreAllInOneZoneFoundACluster(t *testing.T) {
	s := begin(t, sim.Config{Zones: 1, Unfounded: true})
	s.startAndInit()
	s.Settle()
}

// The simulator fails any story in which there is a second cluster.
func TestTwoInitsAtOnceOnOverlappingNodesFoundOneCluster(t *testing.T) {
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 5 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4, Unfounded: true})
			s.startAll()
			s.Init(s.Nodes[:3]...)
			s.Run(delay)
			s.Init(s.Nodes[1:]...)
			s.Run(5 * time.Second)
		})
	}
}

func TestALateCopyOfInitFoundsNothing(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.startAll()
	init := &api.Admin{Found: s.OrderFor(s.Nodes...)}
	for range 2 {
		s.expect(s.repeat(s.Nodes[0], init).Code == api.Code_OK, "the order failed")
		s.Settle()
	}
	s.expectRefused(s.Nodes[0], &api.Admin{Found: s.OrderFor(s.Nodes...)}, "belongs to cluster")

	replaceDisks(s.Nodes...)
	s.expectRefused(s.Nodes[0], init, "has restarted")
	init.Found.Nodes[0].Boot = s.Nodes[0].Status().Boot
	s.expectRefused(s.Nodes[0], init, "n2:7400 has restarted")
}

func TestInitIsRefusedIfAnyFounderKnowsOfACluster(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.Nodes[0].Start() // It has no quorum to add anyone with.
	a, b, c := s.AddNode(), s.AddNode(), s.AddNode()
	for _, n := range []*sim.Node{a, b} {
		n.Join = []string{n.Addr}
		n.Restart()
	}
	s.Run(time.Second)
	s.expectRefused(a, &api.Admin{Found: s.OrderFor(a, b, s.Nodes[0])}, "n1:7400 belongs to cluster")
	s.expectRefused(a, &api.Admin{Found: s.OrderFor(a, b, c)}, "n6:7400 is waiting to join cluster")
	s.expect(a.Map() == nil, "a cluster was founded")
}

func TestATokenFoundsNothing(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.startAll()
	s.expectCode(s.DialWithToken(s.Nodes[0], 1, 1).Send(&api.Request{Admin: &api.Admin{Found: s.OrderFor(s.Nodes...)}}), api.Code_DENIED)
}

func TestAFounderThatCrashesAsItStartsFoundsOneCluster(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Millisecond; delay += 250 * time.Microsecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Unfounded: true})
			s.Weather.Torn = true
			s.startAndInit()
			s.Run(delay)
			s.Nodes[0].Crash()
			s.Run(time.Second)
			s.Nodes[0].Start()
			s.Settle()
		})
	}
}

func TestAFounderThatCrashesAtAnyMomentFoundsOneCluster(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Millisecond; delay += 250 * time.Microsecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			start := func() *story {
				s := newStory(t, sim.Config{Seed: *seed, Unfounded: true})
				s.Weather.Torn = true
				s.startAndInit()
				return s
			}
			rehearsal, s := start(), start()
			rehearsal.until(func() bool { return rehearsal.Map() != nil })
			s.Run(rehearsal.Now() - 2*time.Millisecond + delay)
			s.Nodes[0].Crash()
			s.Run(time.Second)
			s.Nodes[0].Start()
			s.Settle()
		})
	}
}

// The first founder's map is still on its way when its disk is wiped, and the operator runs init again.
func TestAFounderThatIsWipedAndFoundsAgainStandsAlone(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.WaivePromises()
	founder := s.Nodes[0]
	maps := s.Hold(func(m sim.Message) bool { return standings(m) && m.RaftStatus.Map != nil })
	s.startAndInit()
	s.until(func() bool {
		return slices.ContainsFunc(maps.Caught, to(s.Nodes[1])) && slices.ContainsFunc(maps.Caught, to(s.Nodes[2]))
	})
	first := maps.Caught
	replaceDisks(founder)
	s.Init(s.Nodes...)
	s.until(func() bool { return founder.Map() != nil })
	s.expect(founder.Map().Cluster != s.Map().Cluster, "there was no second founding")

	s.deliver(first, anything)
	s.Run(10 * time.Millisecond)
	maps.Release()
	s.expect(s.untilSaid("belongs to cluster") == founder && !founder.Status().Ready, "it doesn't say that it stands alone")

	replaceDisks(founder)
	s.Settle()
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

func (s *story) wipeFoundersWithoutAZone() []*sim.Node {
	founders := s.wipeTheFounders()
	for _, n := range founders {
		n.SetZone("")
	}
	return founders
}

func TestFoundersThatAreWipedAndCutOffFoundNoSecondCluster(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeTheFounders()
	s.Isolate(zone...)
	for _, n := range zone {
		n.Start()
	}
	s.expect(!s.Try(5*time.Second, func() bool { return zone[0].Map() != nil }), "a second cluster was founded")
	s.end("kept")
}

func TestFoundersWithoutAZoneThatAreWipedAndCutOffFoundNoSecondCluster(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeFoundersWithoutAZone()
	for _, n := range zone {
		n.Start() // They join again, and are now members without a zone.
	}
	s.Settle()
	s.Isolate(zone...)
	replaceDisks(zone...)
	s.expect(!s.Try(5*time.Second, func() bool { return zone[0].Map() != nil }), "a second cluster was founded")
	s.end("kept")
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
	s.Run(time.Second)
	s.Init(founders...)
	s.until(func() bool { return founders[0].Map() != nil })
	s.expect(founders[0].Map().Cluster != s.Map().Cluster, "it joined a cluster that it was not told to")
}
