package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a dead lease stays listed, with the warning, for longer than promise 40 allows.

func (s *story) expectGoneAfter(wait time.Duration) {
	s.t.Helper()
	s.Run(wait)
	answer := s.Dial(s.Writer(0)).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), IncludeUnheard: true}}).Wait()
	s.expect(answer.Code == api.Code_OK, "a look-up got %v", answer)
	s.expect(len(answer.Snapshot) == 0, "the dead lease is still listed")
}

// expectWarnedAfter waits, and then wants the dead lease still listed, with this warning.
func (s *story) expectWarnedAfter(wait time.Duration, reason api.HoldReason) {
	s.t.Helper()
	s.Run(wait)
	answer := s.Dial(s.Writer(0)).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	s.expect(len(answer.Snapshot) == 1 && answer.ExpiryHeldReason == string(reason), "a look-up got %v", answer)
}

func TestADeadLeaseIsWarnedOfWhileAllDisksAreStuckAndThenGoes(t *testing.T) {
	s := newStory(t, sim.Config{})
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl - 100*time.Millisecond)
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	s.expectWarnedAfter(100*time.Millisecond+2*time.Second, api.HoldBacklog)
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	s.expectGoneAfter(time.Second)
}

func TestADeadLeaseWhoseRegistrationWasSlowIsWarnedOfAndGoesATTLAfterItsCommit(t *testing.T) {
	const ttl, stall = 10 * time.Second, 2500 * time.Millisecond
	s := newStory(t, sim.Config{})
	s.save("earlier")
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	s.client.Register(billing, "dead", ttl)
	s.Run(stall)
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	s.expectWarnedAfter(ttl+2*time.Second-stall, api.HoldBacklog)
	s.expectGoneAfter(stall)
}

// The writer still has a follower, and so could commit the expiry.
func TestADeadLeaseIsWarnedOfWhileItsWriterIsInAMinorityAndThenGoes(t *testing.T) {
	const awayAfter = 10 * time.Second
	s := newStory(t, sim.Config{Nodes: 5, Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.client.Register(billing, "dead", ttl).Must()
	s.Unplug(s.Replicas(0)[:2]...)
	s.expectWarnedAfter(3*awayAfter, api.HoldMinority)
	s.Heal()
	s.expectGoneAfter(2*ttl + 2*time.Second)
}
