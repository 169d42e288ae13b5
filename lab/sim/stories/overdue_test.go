package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about leases that have run out. A writer expires them only on proof,
// and while they are listed, every answer warns of it.

// expectWarnings wants each replica of shard 0 to list the service's dead only with a warning.
func (s *story) expectWarnings() {
	s.t.Helper()
	for _, n := range s.Replicas(0) {
		answer := s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
		s.expect(len(answer.Snapshot) == 0 || answer.ExpiryHeld, "%v lists the dead without a warning", n)
	}
}

// Confirmations need no disk, so the writer has no doubt, and look-ups are answered.
func TestLookUpsWarnOfTheDeadWhileDisksAreStuck(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl - 100*time.Millisecond)
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	for range 10 {
		s.Run(2 * time.Second)
		s.expectWarnings()
	}
}

func TestLookUpsWarnOfTheDeadWhileWritersKeepCrashing(t *testing.T) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{})
	s.client.Register(billing, "dead", ttl).Must()
	for began := s.Now(); s.Now()-began < 3*ttl; {
		s.Writer(0).Restart()
		s.Run(ttl / 3)
		if s.Now()-began > ttl+2*time.Second {
			s.expectWarnings()
		}
	}
}

func TestANewWriterStopsWarningOnceItHasHeardEveryLease(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Keep(s.client.Register(billing, "live", ttl).Must())
	s.Writer(0).Restart()
	s.Run(ttl / 2)
	s.expect(!s.client.Lookup(0, sim.Service(billing), 0).Must().Response.ExpiryHeld, "a look-up still warns")
}

// A starved writer sweeps seldom, but still confirms its followers' look-ups in between.
func TestAFollowerWarnsOfTheDeadHoweverSeldomItsWriterSweeps(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{Suspicion: 2 * time.Second}})
	s.client.Register(billing, "dead", time.Second).Must()
	writer, follower, _ := s.cast()
	writer.Overload()
	s.Run(2 * ttl)
	s.Drop(all(from(writer), to(follower), func(m sim.Message) bool { return len(m.ReadIndexes) > 0 }))
	s.Run(time.Second / 2)
	answer := s.Dial(follower).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	s.expect(answer.ExpiryHeld, "%v answers %v", follower, answer)
}

// The writer stops warning once it has applied the expiry, which this follower lacks.
func TestAFollowerWarnsOfTheDeadUntilItHasTheirExpiry(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "dead", ttl).Must()
	writer, follower, _ := s.cast()
	writer.Overload()
	s.Run(2 * ttl)
	writer.CatchUp()
	s.Run(2 * time.Second)
	late := s.Hold(all(to(follower), records))
	s.untilGone(billing)
	s.Run(300 * time.Millisecond)
	lookup := &api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), MaxStalenessUs: api.Micros(2 * time.Second)}}
	answer := s.Dial(follower).Send(lookup).Wait()
	s.expect(len(answer.Snapshot) == 1 && answer.ExpiryHeld, "%v answers %v", follower, answer)

	late.Release()
	s.client.Register(billing, "live", ttl).Must()
	s.Run(time.Second)
	s.expect(!s.Dial(follower).Send(lookup).Wait().ExpiryHeld, "%v still warns", follower)
}

// The writer's lag is too short to be a doubt.
func TestALeaseDoesNotExpireWithItsRenewalUnread(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.client.Register(billing, "live", time.Second).Must()
	s.client.Renew(registration).Must()
	s.Run(1340 * time.Millisecond)
	s.Writer(0).Overload()
	renewal := s.client.Renew(registration)
	s.Run(480 * time.Millisecond)
	s.Writer(0).CatchUp()
	renewal.Must()
}

// The lease is nearly out when the trouble begins, so it is not one that fell silent with a node.
func TestEvenALeaseThatIsNearlyOutSurvivesADoubt(t *testing.T) {
	for name, strike := range map[string]func(*story){
		"minority": func(s *story) { s.Unplug(s.Replicas(0)[:2]...) },
		"paused": func(s *story) {
			for _, n := range s.Nodes {
				n.Pause()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			registration := s.client.Register(billing, "slow", ttl).Must()
			s.Run(ttl - time.Second)
			strike(s)
			s.Run(2 * ttl)
			s.Heal()
			for _, n := range s.Nodes {
				n.Resume()
			}
			s.Run(2 * time.Second)
			s.NewClient().Renew(registration).Must()
		})
	}
}

// The epoch store is out of reach for half a second, so the writer is in doubt between two epochs.
func TestALeaseThatRunsOutWhileAFullFollowerIsReplacedGetsOnlyTheGrace(t *testing.T) {
	t.Run("it stays full", func(t *testing.T) { replaceAFullReplicaSlowly(t, 1, false) })
	t.Run("it gets room meanwhile", func(t *testing.T) { replaceAFullReplicaSlowly(t, 1, true) })
}

// No script strikes here, so the checkers take the cluster for calm. The disk fills by itself, and
// the next writer may start the TTL afresh, since that change wasn't planned.
func TestALeaseThatRunsOutWhileAFullWriterIsReplacedGetsOnlyTheGrace(t *testing.T) {
	t.Run("it stays full", func(t *testing.T) { replaceAFullReplicaSlowly(t, 0, false) })
	t.Run("it gets room meanwhile", func(t *testing.T) { replaceAFullReplicaSlowly(t, 0, true) })
}

// The follower that begins the change hears no answers, so the epoch is closed as one that was left sealed.
func TestALeaseGetsOnlyTheGraceIfAFullWriterFinishesItsOwnReplacement(t *testing.T) {
	var awaited shardmap.NodeID // No seal is answered until this node sends one. A Drop would count as a fault.
	s := begin(t, sim.Config{Nodes: 4, Tamper: func(e *peer.Envelope) *peer.Envelope {
		if e.From.Node == awaited && len(e.Seals) > 0 {
			awaited = 0
		}
		if awaited == 0 {
			return e
		}
		without := *e
		without.Sealed = nil
		return &without
	}})
	s.Run(10 * time.Second)
	s.client.Register(billing, "dead", time.Second).Must()
	s.Run(time.Second / 2)

	writer, epoch := s.Writer(0), s.Epoch(0)
	writer.Volume.Foreign, awaited = writer.Volume.Free(writer.Disk)-64<<10, writer.ID()
	s.untilClosed(epoch)
	open := s.Map().Shards[0].Open()
	s.expect(open.Reason == shardmap.LeftSealed && s.Writer(0) != writer, "%v writes, for the reason %v", s.Writer(0), open.Reason)
	atMost(s, "dead lease's stay", s.untilGone(billing), timing.Grace+time.Second/2)
}

func replaceAFullReplicaSlowly(t *testing.T, replica int, getsRoom bool) {
	storeIsSlow := false
	s := begin(t, sim.Config{Nodes: 4, Tamper: func(e *peer.Envelope) *peer.Envelope {
		if !storeIsSlow {
			return e
		}
		without := *e
		without.Raft = nil
		return &without
	}})
	s.Run(10 * time.Second)
	s.client.Register(billing, "dead", time.Second).Must()
	s.Run(time.Second)

	full := s.Replicas(0)[replica]
	epoch := s.Epoch(0)
	if storeIsSlow = true; full == s.Writer(0) {
		full.Volume.Foreign = full.Volume.Free(full.Disk) - 64<<10
	} else {
		full.TakeRoom(64 << 10) // The checkers can't see what Tamper does, and L1 excuses no full follower.
	}
	s.Run(time.Second / 4)
	if getsRoom {
		full.Volume.Foreign = 0
	}
	s.Run(time.Second / 4)
	storeIsSlow = false
	s.untilClosed(epoch)
	s.Run(time.Second)
	s.expectList(s.client.Discover(billing), "dead")
	s.Run(timing.Grace - time.Second/2)
	s.expectList(s.client.Discover(billing))
}
