package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about both sides of rules 15 and 16: a writer that doubts that
// holders can reach it keeps the living, and no doubt keeps the dead for long.

// abandonLeases registers a lease in each shard, which nobody renews.
func (s *story) abandonLeases(ttl time.Duration) {
	for shard := range s.Map().Shards {
		s.client.Register(s.NameIn(record.ShardID(shard)), "dead", ttl).Must()
	}
}

// listings returns the answers that list an instance, of a linearizable look-up in
// each shard. Shards that are down are left out.
func (s *story) listings() (listings []*api.Response) {
	s.client.Timeout = time.Second
	var lookups []*sim.Op
	for shard := range record.ShardID(len(s.Map().Shards)) {
		lookups = append(lookups, s.client.LookupWith(shard, &api.Lookup{Filter: sim.Service(s.NameIn(shard)), IncludeUnheard: true}))
	}
	for _, op := range lookups {
		if op.Wait().Err == nil && len(op.Response.Snapshot) > 0 {
			listings = append(listings, op.Response)
		}
	}
	return listings
}

func (s *story) expectNoneListed() {
	s.t.Helper()
	listings := s.listings()
	s.expect(len(listings) == 0, "%d shards still list a dead instance", len(listings))
}

// expectNoneHeard wants each dead lease to be marked or gone, with no warning. While a node is absent, that is all that is on time.
func (s *story) expectNoneHeard(listings ...*api.Response) {
	s.t.Helper()
	for _, l := range listings {
		s.expect(!l.ExpiryHeld, "a look-up warns of %q", l.ExpiryHeldReason)
		for _, in := range s.instancesOf(l) {
			s.expect(in.Unheard, "%v is listed as heard", in)
		}
	}
}

// expectLapsed is expectNoneHeard for the billing service.
func (s *story) expectLapsed() {
	s.t.Helper()
	s.expectNoneHeard(s.client.LookupWith(s.ShardOf(billing), &api.Lookup{Filter: sim.Service(billing), IncludeUnheard: true}).Must().Response)
}

// expectHeld wants no lease to have expired, and each listing to give this reason.
func (s *story) expectHeld(reason api.HoldReason, listings ...*api.Response) {
	s.t.Helper()
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
	s.expect(len(listings) > 0, "no shard serves")
	for _, l := range listings {
		s.expect(l.ExpiryHeld && l.ExpiryHeldReason == string(reason), "a look-up warns of %q, want %q", l.ExpiryHeldReason, reason)
	}
}

// expectUnheard wants every lease of these listings marked, and not expired. Its writer must
// give the reason in its status, without a problem there, and no look-up may warn.
func (s *story) expectUnheard(reason api.HoldReason, listings ...*api.Response) {
	s.t.Helper()
	s.expect(len(listings) > 0, "no shard serves")
	for _, l := range listings {
		s.expect(!l.ExpiryHeld, "a look-up warns of %q", l.ExpiryHeldReason)
		s.expect(len(l.Snapshot) > 0, "no lease is listed")
		for _, in := range s.instancesOf(l) {
			s.expect(in.Unheard, "%v is not marked", in)
			status := s.Writer(s.ShardOf(in.Service)).Status()
			s.expect(status.ExpiryHeldReason == string(reason), "its writer holds expiry for %q, want %q", status.ExpiryHeldReason, reason)
			s.expect(!strings.Contains(fmt.Sprint(status.Problems), "expiry"), "its writer has the problems %q", status.Problems)
		}
	}
}

func (s *story) instancesOf(listing *api.Response) []*api.Instance {
	s.t.Helper()
	var all api.Instances
	s.expect(all.UnmarshalVT(bytes.Join(listing.Snapshot, nil)) == nil, "a snapshot is garbled")
	return all.Instances
}

func (s *story) countExpiries() (count int) {
	for shard := range s.Map().Shards {
		for _, e := range s.Log(record.ShardID(shard)) {
			if e.Record.Kind() == record.Expired {
				count++
			}
		}
	}
	return count
}

func TestDrainedNodesThatAreStoppedDoNotDelayExpiry(t *testing.T) {
	s := begin(t, sim.Config{Shards: 3})
	old := slices.Clone(s.Nodes)
	for range 3 {
		s.AddNode()
	}
	s.Settle()
	for _, n := range old {
		s.insist(&api.Admin{Drain: n.Addr}, func() bool { return s.state(n) == shardmap.Draining })
	}
	s.until(func() bool { return len(s.Others(slices.Concat(old, s.Voters())...)) == 0 && len(s.Voters()) == 3 })
	s.Settle()
	for _, n := range old {
		n.Stop()
	}
	s.abandonLeases(ttl)
	s.Run(ttl + time.Second)
	s.expectNoneListed()
}

func TestSlowLinksDoNotDelayExpiry(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	s := begin(t, sim.Config{Tuning: node.Tuning{Suspicion: 2 * time.Second}})
	s.Drop(func(m sim.Message) bool {
		s.After(roundTrip/2, func() { s.Deliver(m) })
		return true
	})
	s.Run(time.Second)
	s.abandonLeases(ttl)
	s.Run(ttl + time.Second)
	s.expectNoneListed()
}

func TestAWriterThatKeepsStallingGivesOneGrace(t *testing.T) {
	const stall, stalls = 310 * time.Millisecond, 4
	s := begin(t, sim.Config{Tuning: node.Tuning{Suspicion: 500 * time.Millisecond}})
	writer := s.Writer(0)
	s.abandonLeases(ttl)
	for range stalls {
		s.Run(2 * time.Second)
		writer.Pause()
		s.Run(stall)
		writer.Resume()
	}
	s.expect(s.Writer(0) == writer, "the writer has changed")
	s.expectNoneListed()
}

// With this seed, half of the nodes that one survivor watches closely are in the leader's zone.
func beginInZones(t *testing.T, tuning node.Tuning) *story {
	t.Parallel()
	return newStory(t, sim.Config{Nodes: 15, Zones: 3, Shards: 30, Seed: 6, Tuning: tuning})
}

func (s *story) crashLeadersZone() {
	zone := slices.Index(s.Nodes, s.Leader()) % 3
	for i, n := range s.Nodes {
		if i%3 == zone {
			n.Crash()
		}
	}
}

func TestLosingOneZoneOfThreeDelaysNoMark(t *testing.T) {
	s := beginInZones(t, node.Tuning{})
	s.crashLeadersZone()
	s.Run(longAfter + 2*time.Second)
	s.abandonLeases(ttl)
	s.Run(ttl + time.Second)
	s.expectNoneHeard(s.listings()...)
}

// Nothing tells the two that are left from a rack that is cut off, however long they wait.
func TestHalfOfTheNodesDelayExpiryUntilOneIsRemoved(t *testing.T) {
	const awayAfter = 15 * time.Second
	s := begin(t, sim.Config{Nodes: 4, Shards: 12, Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.abandonLeases(ttl)
	gone := s.Others(s.Voters()[:2]...)
	for _, n := range gone {
		n.Crash()
	}
	s.Run(2 * awayAfter)
	listings := s.listings()
	s.expect(len(listings) > 0, "no shard serves")
	for _, listing := range listings {
		s.expect(listing.ExpiryHeld, "a look-up lists the dead without a warning")
	}

	s.remove(gone[0])
	s.Run(ttl + time.Second)
	s.expectNoneHeard(s.listings()...)
	s.Run(awayAfter + ttl) // The other node is still absent.
	s.expectNoneListed()
}

// With two voters among the dead, nobody can mark them as away or remove them.
func TestHalfOfTheNodesWithTheVotersDelayExpiryUntilOneIsBack(t *testing.T) {
	const awayAfter = 15 * time.Second
	s := begin(t, sim.Config{Nodes: 4, Shards: 12, Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.abandonLeases(ttl)
	gone := s.Voters()[:2]
	for _, n := range gone {
		n.Crash()
	}
	s.Run(2 * ttl)
	s.expectHeld(api.HoldMinority, s.listings()...)
	s.Run(2 * awayAfter)
	s.expectHeld(api.HoldMinority, s.listings()...)

	gone[0].Start()
	s.Run(ttl + time.Second)
	s.expectNoneHeard(s.listings()...)
	s.Run(awayAfter + ttl) // The other node is still absent.
	s.expectNoneListed()
}

// crowd starts 16 machines, which each keep a lease of each TTL in every shard.
func (s *story) crowd(ttls ...time.Duration) (machines []*sim.Client) {
	for range 16 {
		machine := s.NewClient()
		machines = append(machines, machine)
		var registrations []*sim.Op
		for shard := range s.Map().Shards {
			for _, ttl := range ttls {
				registrations = append(registrations, machine.Register(s.NameIn(record.ShardID(shard)), machine.Unique(), ttl))
			}
		}
		for _, op := range registrations {
			machine.Keep(op.Must())
		}
	}
	s.Run(slices.Max(ttls) / 2)
	return machines
}

// The clients are left with two nodes of five, both voters. Each of the other three
// has shards that serve, and shards that are sealed and can't get a new epoch.
func TestClientsThatAreCutOffWithAMinorityKeepTheirLeases(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 15})
	machines := s.crowd(3*time.Second, 10*time.Second, 10*time.Second, 10*time.Second)
	minority := s.Voters()[:2]
	s.Isolate(minority...)
	for _, machine := range machines {
		machine.Cut(s.Others(minority...)...)
	}
	s.Run(8 * time.Second)
	s.Heal()
	for _, machine := range machines {
		machine.Mend()
	}
	s.Run(5 * time.Second)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
}

// TCP doubles its wait, so a connection that sat through a cut of 8 s resends at 12.6 s.
// The clients that dial afresh are back sooner, and that ends the doubt.
func TestHoldersThatReturnLateAfterAMassSilenceKeepTheirLeases(t *testing.T) {
	s := begin(t, sim.Config{})
	machines := s.crowd(10 * time.Second)
	for i, machine := range machines {
		machine.Cut(s.Nodes...)
		if i < 4 {
			s.After(13*time.Second, machine.Mend)
		} else {
			s.After(8*time.Second, machine.Mend)
		}
	}
	s.Run(20 * time.Second)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
}

// The holder needs about a second to go round by another node. That is more than
// is left of the shortest TTL, if the cut comes just before a renewal.
func TestTheShortestLeaseSurvivesACutBetweenItsHolderAndTheWriter(t *testing.T) {
	s := begin(t, sim.Config{})
	lease := s.client.Keep(s.client.Register(billing, "a", api.MinTTL).Must())
	s.Run(time.Second)
	renewed := lease.Status.Renewed
	s.until(func() bool { return lease.Status.Renewed > renewed })
	s.client.Cut(s.Writer(0))
	s.Run(5 * time.Second)
	s.expectList(s.client.Discover(billing), "a")
}

// The holder tries the other nodes in turn, so in one of these rounds it finds the right one last.
func TestTheShortestLeaseSurvivesASearchForTheOnlyNodeInReach(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	for _, inReach := range s.Others(s.Writer(0)) {
		holder := s.NewClient()
		lease := holder.Keep(holder.Register(billing, holder.Unique(), api.MinTTL).Must())
		s.Run(time.Second)
		renewed := lease.Status.Renewed
		s.until(func() bool { return lease.Status.Renewed > renewed })
		holder.Cut(s.Others(inReach)...)
		s.Run(3 * time.Second)
		holder.Mend()
	}
	s.expectNoExpiry()
}

// A drained node that still runs is one more sign that the holders are on the other side.
func TestARackThatIsCutOffFromADrainedNodeAndOneMoreEvictsNobody(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	drained := s.Others(s.Voters()...)[0]
	s.insist(&api.Admin{Drain: drained.Addr}, func() bool { return s.state(drained) == shardmap.Draining })
	s.Settle()
	s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
	s.unplug(s.Replicas(0)[:2]...)
	s.expectList(s.client.Discover(billing), "live")
}

func TestAWriterThatIsBehindOnItsClientsEvictsNobody(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
	s.client.Register(billing, "dead", time.Second).Must()
	writer := s.Writer(0)
	writer.Overload()
	s.Run(3 * ttl)
	s.expect(writer.Status().ExpiryHeldReason == string(api.HoldOverloaded), "the status doesn't give the reason")

	writer.CatchUp()
	s.Run(ttl)
	s.expectList(s.client.Discover(billing), "live")
}

func TestEveryReplicaSaysThatExpiryIsHeldUntilTheDeadAreGone(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6})
	s.client.Register(billing, "dead", ttl).Must()
	expectReason := func(want api.HoldReason) {
		t.Helper()
		for _, n := range s.Replicas(0) {
			for _, r := range []*api.Request{
				{Lookup: &api.Lookup{Filter: sim.Service(billing), MaxStalenessUs: api.Micros(time.Minute)}},
				{Subscribe: &api.Subscribe{Filter: sim.Service(billing), Credit: 1 << 20}},
			} {
				answer := s.Dial(n).Send(r).Wait()
				s.expect(answer.ExpiryHeld == (want != "") && answer.ExpiryHeldReason == string(want), "%v answers %v, want %q", n, answer, want)
			}
		}
	}
	expectReason("")

	s.Isolate(s.Replicas(0)...)
	s.Run(2 * ttl)
	expectReason(api.HoldMinority)

	// The doubt is over, but the lease that it kept is still listed.
	s.Heal()
	s.Run(ttl / 2)
	expectReason(api.HoldMinority)

	s.untilGone(billing)
	s.Run(time.Second / 2)
	expectReason("")
}

// No one writer holds the leases for as long as the limit.
func TestHandoversDoNotRenewTheLimitsOnHoldsAndGrace(t *testing.T) {
	const awayAfter, grace = 6 * time.Second, 3 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
	for _, machine := range s.fleet(12) {
		machine.Cut(s.Nodes...)
	}
	for began := s.Now(); s.countExpiries() == 0; {
		s.expect(s.Now()-began < ttl+awayAfter+grace+time.Second, "the lease outlives its bound")
		s.Run(3 * time.Second)
		writer := s.Writer(0)
		writer.Stop()
		writer.Start()
	}
	s.expectReached(coverage.TimersAdopted)
}

// An unread renewal may be waiting all the while. Each writer passes on the time that the lease had left.
func TestHandoversBetweenOverloadedWritersCostALeaseNoTimeAndGainItNone(t *testing.T) {
	const awayAfter, grace = 6 * time.Second, 3 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.client.Register(billing, "dead", 2*ttl).Must()
	s.Run(ttl)
	for began := s.Now(); s.Now()-began < ttl+awayAfter+grace+time.Second; {
		for _, n := range s.Nodes {
			n.Overload()
		}
		s.Run(3 * time.Second)
		writer := s.Writer(0)
		s.expect(writer.Status().ExpiryHeldReason == string(api.HoldOverloaded), "the status doesn't give the reason")
		writer.Stop()
		writer.Start()
	}
	s.expectReached(coverage.TimersAdopted)
	s.expect(s.countExpiries() == 0, "the lease expired")

	for _, n := range s.Nodes {
		n.CatchUp()
	}
	took := s.untilGone(billing)
	s.expect(took > grace-100*time.Millisecond && took < ttl+time.Second, "it lived %v after the overload", took)
}

// A full disk makes a writer hand over at once, between two sweeps. Only a sweep that
// falls into one of those changes may excuse the time since the last.
func TestBriefEpochChangesDoNotStopTheLeaseClock(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 15})
	s.client.Register(billing, "dead", time.Hour).Must()
	for range 10 {
		s.Writer(0).FillDisk()
		s.Run(time.Second + s.Between(0, 100*time.Millisecond))
	}
	timers := s.overhear(func(m sim.Message) bool { return len(m.Timers) > 0 })
	s.Writer(0).Stop()
	s.Run(time.Second)
	handed := (*timers)[len(*timers)-1].Timers[0]
	gained := handed.Leases[0].Expiry.Left + handed.Leases[0].Silence.Length - (time.Hour + time.Hour/1000)
	s.expect(gained < 250*time.Millisecond, "%d epochs gave the lease %v", s.epochs(), gained)
}
