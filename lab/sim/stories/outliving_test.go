package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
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

func TestADeadLeaseGoesOnTimeThoughAllDisksAreStuck(t *testing.T) {
	if knownbug.Expect(t, "dead-leases-outlive-their-bound", "the dead lease is still listed") {
		return
	}
	s := newStory(t, sim.Config{})
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl - 100*time.Millisecond)
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	s.expectGoneAfter(100*time.Millisecond + 2*time.Second)
}

func TestADeadLeaseGoesOnTimeThoughItsRegistrationWasSlow(t *testing.T) {
	if knownbug.Expect(t, "dead-leases-outlive-their-bound", "the dead lease is still listed") {
		return
	}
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
	s.expectGoneAfter(ttl + 2*time.Second - stall)
}

// The writer still has a follower, and so could commit the expiry.
func TestADeadLeaseGoesAfterAwayAfterThoughItsWriterIsInAMinority(t *testing.T) {
	if knownbug.Expect(t, "dead-leases-outlive-their-bound", "the dead lease is still listed") {
		return
	}
	const awayAfter = 10 * time.Second
	s := newStory(t, sim.Config{Nodes: 5, Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.client.Register(billing, "dead", ttl).Must()
	s.Unplug(s.Replicas(0)[:2]...)
	s.expectGoneAfter(3 * awayAfter)
}
