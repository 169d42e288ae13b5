package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// The checkers fail any story in which a lease ends within a TTL of an
// acknowledged renewal, a kept lease expires, or a silent one lingers in a calm cluster.

const ttl = 4 * time.Second

func (s *story) renewAt(n *sim.Node, registration *sim.Op) *sim.Call {
	return s.Dial(n).Send(&api.Request{Renew: registration.Renewal()})
}

func expiries(m sim.Message) bool {
	return records(m) && len(m.Replicates[0].Run.Records) > 0 && m.Replicates[0].Run.Records[0].Kind() == record.Expired
}

// untilGone waits until a service has no instance, and returns how long that took.
func (s *story) untilGone(service string) time.Duration {
	s.t.Helper()
	began := s.Now()
	for len(s.client.Discover(service)) > 0 {
		s.expect(s.Now()-began < 2*time.Minute, "%s is still there", service)
		s.Run(50 * time.Millisecond)
	}
	return s.Now() - began
}

func TestARenewalWritesNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	lease := s.client.Keep(s.client.Register(billing, "a", ttl).Must())
	s.Run(10 * ttl)
	s.expect(len(s.Log(0)) == 1, "the log has %d records", len(s.Log(0)))

	lease.Abandon()
	took := s.untilGone(billing)
	s.expect(took < ttl+time.Second, "it took %v to expire", took)
}

func TestAWriterThatComesBackFromAStallRevokesNothing(t *testing.T) {
	stalls := map[string]func(*story, *sim.Node){
		"paused":     func(_ *story, n *sim.Node) { n.Pause() },
		"disk stuck": func(_ *story, n *sim.Node) { n.StallDisk() },
		"cut off":    func(s *story, n *sim.Node) { s.Isolate(n) },
	}
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Drift: 500})
			writer := s.Writer(0)
			s.client.Keep(s.client.Register(billing, "a", ttl).Must())
			proposed := s.overhear(expiries)
			stall(s, writer)
			s.save("something to sync")
			s.Run(3 * ttl)
			s.expect(s.Writer(0) != writer, "the writer is the same")

			s.end("something to sync")
			s.Run(2 * ttl)
			s.expectList(s.client.Discover(billing), "a")
			s.expect(len(*proposed) == 0, "an expiry was proposed")
		})
	}
}

func TestAnExpiryFromADeposedWriterIsVoid(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	w := s.client.Watch(sim.Service(billing))
	registration := s.client.Register(billing, "a", ttl).Must()
	revoke := s.Hold(expiries)
	revoke.Wait()
	s.Isolate(writer)
	s.untilClosed(epoch)

	s.client.Renew(registration).Must()
	s.client.Keep(registration)
	revoke.Release()
	s.end()
	s.expectReached(coverage.TailDropped)
	s.expectList(s.client.Discover(billing), "a")
	s.expect(len(w.Entries) == 1, "the watcher saw %v", w.Entries)
}

func TestAHolderThatWasHeardWhileItsExpiryWasOnItsWayGetsAFullTerm(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	registration := s.client.Register(billing, "a", ttl).Must()
	revoke := s.Hold(expiries)
	revoke.Wait()
	s.expectCode(s.renewAt(writer, registration), api.Code_RETRY)

	// The followers close the epoch without the expiry, and then get the writer's timers.
	s.Isolate(writer)
	s.untilClosed(epoch)
	s.Heal()
	s.Run(ttl / 2)
	s.expectReached(coverage.TailDropped, coverage.TimersAdopted)
	s.expectList(s.client.Discover(billing), "a")
}

func TestADeposedWriterAcknowledgesNoRenewal(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, epoch := s.Writer(0), s.Epoch(0)
	registration := s.client.Register(billing, "a", ttl).Must()
	s.Isolate(writer)
	s.untilClosed(epoch)
	s.expectCode(s.renewAt(writer, registration), api.Code_RETRY)
}

func TestALeaseWhoseExpiryIsOnItsWayIsNotRenewed(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.client.Register(billing, "a", ttl).Must()
	revoke := s.Hold(expiries)
	revoke.Wait()

	// Not yet "no such lease" either: the expiry may still be dropped.
	s.expectCode(s.renewAt(s.Writer(0), registration), api.Code_RETRY)
	revoke.Release()
	s.expectError(s.client.Renew(registration), clientcore.ErrNoLease)
}

func TestARenewalStraightAfterItsGrantFindsItAtTheNextWriter(t *testing.T) {
	s := begin(t, sim.Config{})
	news := s.Drop(func(m sim.Message) bool { return records(m) && m.Replicates[0].Commit > 0 })
	registration := s.client.Register(billing, "a", ttl).Must()
	s.Writer(0).Kill()
	news.Release()
	s.client.Renew(registration).Must()
	s.expectReached(coverage.Takeover)
}

func TestAnOldIncarnationCannotTouchANewOne(t *testing.T) {
	s := begin(t, sim.Config{})
	old := s.client.Register(billing, "a", ttl).Must()
	s.Run(ttl / 2)
	current := s.NewClient().Register(billing, "a", time.Minute).Must()
	s.expect(current.Renewal().Incarnation > old.Renewal().Incarnation, "the fencing token didn't rise")

	for range 2 {
		s.expectError(s.client.Renew(old), clientcore.ErrReplaced)
		s.expectError(s.client.Update(old), clientcore.ErrReplaced)
		s.expectError(s.client.Deregister(old), clientcore.ErrReplaced)
		s.Run(2 * ttl) // Nor does its timer.
		s.expectList(s.client.Discover(billing), "a")
		s.Writer(0).Restart()
	}
}

// A follower knows when a lease was registered, and nothing of its renewals.
func TestANewWriterDoesNotCountFromAnOldRenewal(t *testing.T) {
	changes := map[string]func(*story, *sim.Node){
		"crash": func(s *story, n *sim.Node) {
			n.Crash()
			s.After(time.Second, n.Start) // While it is down, the lease is held.
		},
		"handover": func(_ *story, n *sim.Node) { n.Terminate() },
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			const ttl = 10 * time.Second
			s := begin(t, sim.Config{Drift: 500})
			registration := s.client.Register(billing, "a", ttl).Must()
			s.Run(ttl - time.Second)
			s.client.Renew(registration).Must()

			change(s, s.Writer(0))
			took := s.untilGone(billing)
			s.expect(took > ttl-10*time.Millisecond && took < ttl+2*time.Second, "it lived %v after its renewal", took)
		})
	}
}

// Its holder may be with the old writer.
func TestALeaseThatANewWriterNeverHearsIsHeldOnlyForAwayAfter(t *testing.T) {
	const ttl, awayAfter = 10 * time.Second, 20 * time.Second
	s := begin(t, sim.Config{Drift: 500, Tuning: node.Tuning{AwayAfter: awayAfter}})
	registration := s.client.Register(billing, "a", ttl).Must()
	s.Run(ttl - time.Second)
	s.client.Renew(registration).Must()

	s.Writer(0).Crash()
	s.Run(ttl + 2*time.Second)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
	s.expectUnheard(api.HoldAbsentNode, s.client.Lookup(0, sim.Service(billing), 0).Must().Response)
	took := ttl + 2*time.Second + s.untilGone(billing)
	const bound = ttl/2 + awayAfter + ttl // It is held from its first missed renewal, and then gets its grace.
	s.expect(took > bound-100*time.Millisecond && took < bound+2*time.Second, "it lived %v after its renewal", took)
}

func TestRollingRestartsDoNotKeepTheDeadAlive(t *testing.T) {
	const ttl = 20 * time.Second
	s := begin(t, sim.Config{})
	s.client.Keep(s.client.Register(billing, "live", ttl).Must())
	s.client.Register(billing, "dead", ttl).Must()
	for i, end := 0, s.Now()+ttl+time.Second; s.Now() < end; i++ {
		s.Nodes[i%3].Stop()
		s.Nodes[i%3].Start()
		s.Settle()
	}
	s.expect(s.Reached[string(coverage.TimersAdopted)] >= 6, "the timers were passed on too seldom: %v", s.Reached)
	s.expectList(s.client.Discover(billing), "live")
}

func TestAnOutageLongerThanTheTTLEvictsNobody(t *testing.T) {
	outages := map[string]func(*story, *sim.Node){
		"frozen":      func(_ *story, n *sim.Node) { n.Pause() },
		"partitioned": func(s *story, n *sim.Node) { s.Isolate(n) },
		"powered off": func(_ *story, n *sim.Node) { n.Crash() },
	}
	for name, strike := range outages {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
			s.client.Register(billing, "dead", time.Second).Must()
			for _, n := range s.Nodes {
				strike(s, n)
			}
			s.Run(time.Minute)
			s.end()
			s.Run(5 * time.Second)
			s.expectList(s.client.Discover(billing), "live")
		})
	}
}

// unplug cuts a rack off from the other nodes and from the client, for a while.
func (s *story) unplug(rack ...*sim.Node) {
	s.Unplug(rack...)
	s.Run(7 * time.Second)
	s.Heal()
	s.Run(3 * time.Second)
}

// False alarms have made the writer wait longer to suspect a node than the lease lasts.
func TestARackThatFlapsBeforeItIsCutOffEvictsNobody(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
	rack := s.Replicas(0)
	for range 5 {
		s.Isolate(rack...)
		s.Run(1500 * time.Millisecond)
		s.Heal()
		s.Run(4 * time.Second)
	}
	s.unplug(rack...)
	s.expectList(s.client.Discover(billing), "live")
}

// fleet starts machines that each keep a lease.
func (s *story) fleet(n int) (machines []*sim.Client) {
	for i := range n {
		machine := s.NewClient()
		machine.Keep(machine.Register(billing, fmt.Sprint(i), ttl).Must())
		machines = append(machines, machine)
	}
	s.Run(ttl)
	return machines
}

func TestExpiryIsHeldWhenMostLeasesFallSilentTogether(t *testing.T) {
	s := begin(t, sim.Config{})
	machines := s.fleet(12)
	for _, machine := range machines {
		machine.Cut(s.Nodes...)
	}
	s.Run(5 * ttl / 2)
	s.expectReached(coverage.MassSilence)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
	s.expectUnheard(api.HoldMassSilence, s.client.Lookup(0, sim.Service(billing), 0).Must().Response)

	for _, machine := range machines[1:] {
		machine.Mend()
	}
	s.Run(3 * ttl)
	s.expect(len(s.client.Discover(billing)) == 11, "%v are left", s.client.Discover(billing))
	s.expect(!s.Writer(0).Status().ExpiryHeld, "expiry is still on hold")
}

func TestTheHoldEndsAfterThreeMoreTTLs(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Keep(s.client.Register("bystander", "live", ttl).Must())
	for _, machine := range s.fleet(12) {
		machine.Cut(s.Nodes...)
	}
	const grace = 3 * time.Second
	took := s.untilGone(billing)
	s.expect(took > 3*ttl && took < 4*ttl+grace+time.Second, "the last lease lived %v", took)
}

// With no client left to hear, the fault is more likely the writer's.
func TestTheHoldEndsAfterAwayAfterIfNoClientIsHeard(t *testing.T) {
	const awayAfter = 6 * ttl
	for name, meanwhile := range map[string]func(*story){
		"one writer": func(*story) {},
		"handovers": func(s *story) {
			writer := s.Writer(0)
			writer.Stop()
			writer.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
			for _, machine := range s.fleet(12) {
				machine.Cut(s.Nodes...)
			}
			began := s.Now()
			for ; s.Now()-began < awayAfter; s.Run(time.Second) {
				meanwhile(s)
			}
			s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
			s.expectUnheard(api.HoldMassSilence, s.client.Lookup(0, sim.Service(billing), 0).Must().Response)
			for ; len(s.client.Discover(billing)) > 0; s.Run(time.Second / 2) {
				s.expect(s.Now()-began < ttl/2+awayAfter+ttl+time.Second, "the hold outlives its bound")
				meanwhile(s)
			}
		})
	}
}

func TestOneMachinesManyLeasesAreNotHeld(t *testing.T) {
	s := begin(t, sim.Config{})
	for i := range 30 {
		s.client.Register(billing, fmt.Sprint(i), ttl).Must()
	}
	took := s.untilGone(billing)
	s.expect(took < ttl+time.Second, "they lived %v", took)
}

func TestHandoversDoNotLengthenTheHold(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Keep(s.client.Register("bystander", "live", ttl).Must())
	for _, machine := range s.fleet(12) {
		machine.Cut(s.Nodes...)
	}
	for began := s.Now(); len(s.client.Discover(billing)) > 0; s.Run(time.Second) {
		s.expect(s.Now()-began < 4*ttl+5*time.Second, "the hold outlives its bound")
		writer := s.Writer(0)
		writer.Stop()
		writer.Start()
	}
	s.expectReached(coverage.MassSilence, coverage.TimersAdopted)
}

// Most leases here have an hour to run, so most have not fallen silent.
func TestExpiryIsHeldWhenNoRenewalArrivesAtAll(t *testing.T) {
	s := begin(t, sim.Config{})
	for i := range 30 {
		s.client.Register(billing, fmt.Sprint("patient-", i), time.Hour).Must()
	}
	for _, machine := range s.fleet(12) {
		machine.Cut(s.Nodes...)
	}
	s.Run(5 * ttl / 2)
	s.expect(len(s.client.Discover(billing)) == 42, "%d are left", len(s.client.Discover(billing)))
}
