package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// What the writer last said to the gateway's node is that it doesn't hear the third.
func TestAGatewayGoesRoundACutThatBeganWhileTheThirdNodeWasAway(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, third := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Append(orders, "before").Must()

	third.Pause()
	s.Run(500 * time.Millisecond)
	s.Cut(forwarder, writer)
	s.Run(100 * time.Millisecond)
	third.Resume()
	s.Run(30 * time.Second)
	gateway.Append(orders, "after").Must()
}

// The holder has moved on before each node finds that its way has failed, so none fails twice, or tries another way.
func TestALeaseOutlivesAHoldersRoundOfGatewaysThatEachFailOnce(t *testing.T) {
	for name, lost := range map[string]match{"lost batches": forwardsMessages, "dead lanes": inLane(peer.ForwardedRenewals)} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 14})
			writer := s.Writer(0)
			var gateways []*sim.Client
			for _, n := range append(s.Others(writer), writer) {
				gateways = append(gateways, s.NewGatewayOf(n))
			}
			s.KeepThrough(gateways, gateways[0].Register(billing, "a", time.Second).Must())
			s.Run(time.Second)

			s.Drop(all(to(writer), lost))
			s.Run(10 * time.Second)
			s.expectList(gateways[len(gateways)-1].Discover(billing), "a")
		})
	}
}

// The forwarder tries the dead lane again every few seconds, and a hold each time would keep the dead listed.
func TestRenewalsThatFindAnotherWayAreNotReportedAsStuck(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Keep(gateway.Register(billing, "a", time.Second).Must())
	reports := s.overhear(func(m sim.Message) bool { return m.RenewalsStuck })
	s.Drop(all(from(forwarder), to(writer), inLane(peer.ForwardedRenewals)))
	s.Run(20 * time.Second)
	s.expect(len(*reports) == 0, "renewals were reported as stuck %d times", len(*reports))
}

func TestAGatewayGoesRoundADeadLaneOfWritesOrReads(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	s.Drop(all(from(forwarder), to(writer), inLane(peer.ForwardedWrites)))
	s.Drop(all(from(writer), to(forwarder), inLane(peer.ForwardedReads)))
	gateway.Append(orders, "round").Must()
	s.expectList(gateway.Read(orders), "round")
}

// The gateway's node keeps most of its partners, which are all that it listens to closely.
func TestANodeInAMinorityOfALargeClusterKnowsIt(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Shards: 27, Zones: 3})
	for _, n := range s.Others(s.Voters()...) {
		partners := s.Map().Partners(n.ID())
		near := slices.DeleteFunc(s.Others(append(s.Voters(), n)...), func(other *sim.Node) bool { return !partners[other.ID()] })
		s.Isolate(append(near[:min(len(near), 3)], n)...)
		s.Run(1500 * time.Millisecond)
		s.expect(!n.InTouch(), "%v keeps its callers", n)
		s.Heal()
		s.Run(3 * time.Second)
	}
}

// Its writers would hold expiry for such a lag of their own, but are not told of a forwarder's.
func TestANodeThatIsBehindOnItsCallersSendsThemElsewhere(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	forwarder.Overload()
	s.Run(2 * timing.LongestLag)
	s.expect(!forwarder.InTouch(), "it keeps its callers")
	forwarder.CatchUp()
	s.until(forwarder.InTouch)
}

// The snapshot takes 12 s at 10 Mbit/s, and the batch 3 s the other way.
func TestALargeAnswerCrossesASlowLinkBetweenNodes(t *testing.T) {
	const instances, instanceBytes, bytesPerSecond = 240, 64_000, 10e6 / 8
	s := begin(t, sim.Config{})
	writer, forwarder, _ := s.cast()
	for range instances {
		in := &api.Instance{Service: billing, Instance: s.client.Unique(), TtlMs: 600_000, Meta: map[string]string{"m": strings.Repeat("x", instanceBytes)}}
		s.client.Write(&api.Write{Name: billing, Register: in}).Must()
	}
	gateway := s.NewGatewayOf(forwarder)
	answers := s.Throttle(all(from(writer), inLane(peer.ForwardedReads)), bytesPerSecond)
	s.Throttle(all(to(writer), inLane(peer.ForwardedWrites)), bytesPerSecond)

	watch := gateway.Subscribe(clientcore.WatchConfig{Filter: sim.Service(billing)})
	large := func() string { return gateway.Unique() + strings.Repeat("x", 1000_000) }
	gateway.Append(orders, large(), large(), large(), large()).Must()
	s.Run(15 * time.Second)
	s.until(watch.Current)
	sent := 0
	for _, m := range answers.Caught {
		sent += m.Weight()
	}
	atMost(s, "bytes of answers", sent, instances*instanceBytes*11/10)
}

// Heartbeats get out of the gateway's node, but no forwarded request does, as when its link is slow and
// loses packets. Each way is left as soon as it is in doubt, and a short lease doesn't outlast trying them all.
func TestALeaseOutlivesAForwarderThatTriesOneWayAfterAnother(t *testing.T) {
	for _, nodes := range []int{5, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes})
			_, forwarder, _ := s.cast()
			holder := s.NewGatewayOf(forwarder)
			holder.Keep(holder.Register(billing, "a", time.Second).Must())
			s.Run(3 * time.Second)

			lost := s.Drop(func(m sim.Message) bool {
				if m.From == forwarder {
					m.Batches = nil
				}
				return false
			})
			s.Run(8 * time.Second)
			lost.Discard()
			s.Run(4 * time.Second)
			s.expectList(s.client.Discover(billing), "a")
		})
	}
}
