package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// promptly is how long after its TTL a dead instance must be marked or expired.
const promptly = 3 * time.Second

func (s *story) tryLock(c *sim.Client) *sim.Op {
	in := &api.Instance{Service: billing, Instance: "lock", Endpoint: c.Unique(), TtlMs: uint32(ttl.Milliseconds())}
	return c.Write(&api.Write{Name: billing, IfAbsent: true, Register: in}).Wait()
}

func (s *story) registerLingering(c *sim.Client, name string, linger time.Duration) *sim.Op {
	in := &api.Instance{Service: billing, Instance: name, Endpoint: c.Unique(), TtlMs: uint32(ttl.Milliseconds()), LingerMs: new(uint32(linger.Milliseconds()))}
	return c.Write(&api.Write{Name: billing, Register: in}).Must()
}

// changesOf words what a watcher has been told since its snapshot.
func (s *story) changesOf(w *sim.Watch) (changes []string) {
	for _, e := range w.Entries {
		var in api.Instance
		s.expect(in.UnmarshalVT(e.Data) == nil, "a change is garbled")
		changes = append(changes, fmt.Sprint(e.Kind, " ", in.Instance, map[bool]string{true: " unheard"}[in.Unheard]))
	}
	return changes
}

func (s *story) unheardIn(service string) (names []string) {
	lookup := &api.Lookup{Filter: sim.Service(service), IncludeUnheard: true}
	for _, in := range s.instancesOf(s.client.LookupWith(s.ShardOf(service), lookup).Must().Response) {
		if in.Unheard {
			names = append(names, in.Instance)
		}
	}
	return names
}

// flipsTo matches the replication of a mark, or of a revival.
func flipsTo(unheard bool) match {
	return func(m sim.Message) bool {
		for _, replicate := range m.Replicates {
			for _, r := range replicate.Run.Records {
				var in api.Instance
				if r.Kind() == record.Updated && r.Origin().Producer == 0 && in.UnmarshalVT(r.Data()) == nil && in.Unheard == unheard {
					return true
				}
			}
		}
		return false
	}
}

func TestALockPassesOnAfterItsTTLHoweverItsHolderFellSilent(t *testing.T) {
	bystander := func(s *story) *sim.Node { return s.Others(s.Replicas(0)...)[0] }
	for name, silence := range map[string]func(*story, *sim.Client, *sim.Lease){
		"it dies alone":           func(_ *story, _ *sim.Client, l *sim.Lease) { l.Abandon() },
		"it dies with a node":     func(s *story, _ *sim.Client, l *sim.Lease) { l.Abandon(); bystander(s).Crash() },
		"it dies with the writer": func(s *story, _ *sim.Client, l *sim.Lease) { l.Abandon(); s.Writer(0).Crash() },
		"it is cut off with a node": func(s *story, holder *sim.Client, _ *sim.Lease) {
			holder.Cut(s.Others(bystander(s))...)
			s.Isolate(bystander(s))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			holder := s.NewClient()
			lease := holder.Keep(s.tryLock(holder).Must())
			s.Run(ttl + time.Second)
			silence(s, holder, lease)
			began := s.Now()
			for s.tryLock(s.client).Err != nil {
				s.expect(s.Now()-began < ttl+promptly, "the lock is still taken")
				s.Run(100 * time.Millisecond)
			}
			s.expect(lease.Status.State != clientcore.Held, "its old holder still counts on it")

			s.Heal()
			holder.Mend()
			s.expectError(holder.Renew(lease.Registration), clientcore.ErrReplaced)
			s.expectError(s.tryLock(holder), clientcore.ErrConflict)
		})
	}
}

func TestAHolderThatIsCutOffWithANodeLeavesTheListAndComesBack(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	holder, with := s.NewClient(), s.Others(s.Replicas(0)...)[0]
	s.client.Keep(s.client.Register(billing, "other", ttl).Must())
	lease := holder.Keep(holder.Register(billing, "cut", ttl).Must())
	watch := s.client.Watch(sim.Service(billing))

	holder.Cut(s.Others(with)...)
	s.Isolate(with)
	s.Run(ttl + promptly)
	s.expectList(s.client.Offered(billing), "other")
	s.expectList(s.client.Discover(billing), "cut", "other")
	s.Run(6 * ttl)

	s.Heal()
	holder.Mend()
	s.Run(promptly)
	s.expect(lease.Status.State == clientcore.Held, "the lease is %v", lease.Status.State)
	s.expectList(s.client.Offered(billing), "cut", "other")
	s.expectList(s.changesOf(watch), "UPDATED cut unheard", "UPDATED cut")
}

func TestALingeringLeaseIsMarkedAtItsTTLAndExpiresItsLingerLater(t *testing.T) {
	const linger = 2 * ttl
	// In each, the cluster would hold a lease that states no linger, or would start its TTL afresh without the timers.
	for name, meanwhile := range map[string]func(*story){
		"calm":        func(*story) {},
		"a dead node": func(s *story) { s.Others(s.Replicas(0)...)[0].Crash() },
		"a crowd": func(s *story) {
			for range 12 {
				machine := s.NewClient()
				machine.Renew(machine.Register("crowd", machine.Unique(), ttl).Must()).Must()
			}
		},
		"handovers": func(s *story) {
			s.Every(ttl/2, func() { s.Writer(0).Terminate() })
			s.Every(time.Second, func() {
				for _, n := range s.Nodes {
					if !n.Running() {
						n.Start()
					}
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			watch := s.client.Watch(sim.Service(billing))
			began := s.Now()
			s.client.Renew(s.registerLingering(s.client, "none", 0)).Must()
			s.client.Renew(s.registerLingering(s.client, "some", linger)).Must()
			meanwhile(s)
			expectAt := func(after time.Duration, want ...string) {
				s.t.Helper()
				s.Run(began + after - s.Now())
				s.expectList(slices.Sorted(slices.Values(s.changesOf(watch)[2:])), want...)
			}
			expectAt(ttl)
			expectAt(ttl+time.Second, "EXPIRED none", "UPDATED some unheard")
			expectAt(ttl+linger, "EXPIRED none", "UPDATED some unheard")
			expectAt(ttl+linger+2*time.Second, "EXPIRED none", "EXPIRED some unheard", "UPDATED some unheard")
		})
	}
}

func TestALoneHolderOutlastsBeingCutOffForItsLinger(t *testing.T) {
	s := begin(t, sim.Config{})
	holder := s.NewClient()
	lease := holder.Keep(s.registerLingering(holder, "lone", time.Minute))
	s.cutMachines([]*sim.Client{holder}, time.Minute, s.Nodes...)
	s.expectList(s.unheardIn(billing), "lone")
	s.expectList(s.client.Offered(billing), "lone") // Marks empty no service.
	s.Run(promptly)
	s.expect(lease.Status.State == clientcore.Held, "the lease is %v", lease.Status.State)
	s.expectList(s.unheardIn(billing))
}

func TestANewWriterGivesAnUnheardLeaseItsLingerAndNoMore(t *testing.T) {
	const linger = 2 * ttl
	s := begin(t, sim.Config{})
	s.registerLingering(s.client, "a", linger)
	s.Run(ttl + time.Second)
	s.Writer(0).Crash()
	took := s.untilGone(billing)
	s.expect(took > linger && took < linger+time.Second, "it lived %v after the crash", took)
}

// Were it acknowledged at once, the next writer would find only the mark, and give the name away.
func TestARenewalIsNotAcknowledgedUntilItsRevivalIsCommitted(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.registerLingering(s.client, "lock", time.Minute)
	s.Run(ttl + time.Second)
	revivals := s.Drop(flipsTo(false))
	first := s.renewAt(s.Writer(0), registration)
	revivals.Wait()
	s.expectCode(s.renewAt(s.Writer(0), registration), api.Code_RETRY)
	s.expectCode(first, api.Code_RETRY)
	s.Writer(0).Crash()
	revivals.Release()
	s.tryLock(s.client).Must()
}

func TestALeaseWhoseMarkIsOnItsWayIsRenewedOnlyByARevival(t *testing.T) {
	s := begin(t, sim.Config{})
	watch := s.client.Watch(sim.Service(billing))
	registration := s.registerLingering(s.client, "a", time.Minute)
	marks := s.Hold(flipsTo(true))
	marks.Wait()
	renewal := s.client.Renew(registration)
	s.Run(200 * time.Millisecond)
	s.expect(!renewal.Done, "the renewal was answered %v", renewal.Err)
	marks.Release()
	renewal.Must()
	s.expect(s.Now()-renewal.Sent < 500*time.Millisecond, "the renewal took %v", s.Now()-renewal.Sent)
	s.expectList(s.unheardIn(billing))
	s.Run(time.Second)
	s.expectList(s.changesOf(watch), "REGISTERED a", "UPDATED a unheard", "UPDATED a")
}

func TestAnUpdateIsNoRenewal(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.registerLingering(s.client, "a", ttl)
	s.Run(ttl + time.Second)
	s.client.Update(registration).Must()
	s.Run(time.Second)
	s.expectList(s.unheardIn(billing), "a")
	took := s.untilGone(billing)
	s.expect(took > ttl-3*time.Second && took < ttl, "it lived %v after the update", took)
}

func TestADeadZonesInstancesLeaveTheListsAndItsLocksPassOn(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 6})
	shards := []record.ShardID{0, 1, 2, 3, 4, 5}
	machines := s.machines(36, ttl, shards...)
	s.tryLock(machines[0]).Must()
	s.crashLeadersZone()
	for _, machine := range machines[:12] {
		machine.Close()
	}
	s.Run(ttl + promptly)
	for _, shard := range shards {
		service := s.NameIn(shard)
		s.expect(len(s.client.Offered(service)) == 24, "%d of %s are offered", len(s.client.Offered(service)), service)
	}
	s.expectUnheardAreHeld(shards...)
	s.tryLock(s.client).Must()
}

func (s *story) expectUnheardAreHeld(shards ...record.ShardID) {
	s.t.Helper()
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
	for _, shard := range shards {
		answer := s.client.Lookup(shard, sim.Service(s.NameIn(shard)), 0).Must().Response
		s.expect(!answer.ExpiryHeld, "shard %d warns of %q", shard, answer.ExpiryHeldReason)
	}
}

func TestAnOutageOfAllHoldersEmptiesNoServiceAndCostsTwoRecordsALease(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 2})
	machines := s.machines(20, ttl, 0, 1)
	before := len(s.Log(0))
	for _, machine := range machines {
		machine.Cut(s.Nodes...)
	}
	for range 30 {
		s.Run(time.Second / 2)
		offered := len(s.client.Offered(s.NameIn(0)))
		s.expect(offered >= 10, "only %d of 20 are offered", offered)
	}
	s.expect(len(s.unheardIn(s.NameIn(0))) == 20 && len(s.client.Offered(s.NameIn(0))) == 20, "not all are both marked and offered")
	s.expectUnheardAreHeld(0, 1)
	s.expectList(s.StatusProblems())

	s.cutMachines(machines, 3*ttl)
	s.Run(promptly)
	s.expectList(s.unheardIn(s.NameIn(0)))
	s.expect(len(s.Log(0)) == before+40, "the outage cost %d records", len(s.Log(0))-before)
}

// The leases were registered together, so that all of them lapse in one sweep.
func TestMarksArePacedAndALocksGoesFirst(t *testing.T) {
	const leases, perSweep = 2000, 500
	s := begin(t, sim.Config{})
	for i := range leases {
		in := &api.Instance{Service: billing, Instance: fmt.Sprint(i), TtlMs: 1000, LingerMs: new(uint32(60_000))}
		if op := s.client.Write(&api.Write{Name: billing, Register: in, IfAbsent: i == leases-1}); i == leases-1 {
			op.Must()
		}
	}
	s.Writer(0).Restart()
	first, most := len(s.Log(0)), 0
	for seen := first; seen < first+leases; seen = len(s.Log(0)) {
		s.Run(50 * time.Millisecond)
		most = max(most, len(s.Log(0))-seen)
		s.expect(s.Now() < time.Minute, "only %d were marked", seen-first)
	}
	s.expect(most <= perSweep, "%d marks were committed within 50 ms", most)
	var in api.Instance
	s.expect(in.UnmarshalVT(s.Log(0)[first].Record.Data()) == nil && in.Lock, "the first mark is of %v", &in)
}
