package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestACleanRestartJustAfterTheFoundingHoldsNoExpiry(t *testing.T) {
	s := &story{Cluster: sim.New(t, sim.Config{Seed: *seed}), t: t}
	s.Run(200 * time.Millisecond)
	stopped := s.Others(s.Writer(0))[0]
	stopped.Stop()
	s.Run(200 * time.Millisecond)
	holder := s.NewClient()
	holder.Write(&api.Write{Name: billing, Register: &api.Instance{Service: billing, Instance: "dead", TtlMs: 1000}}).Must()
	s.Run(1200 * time.Millisecond)
	stopped.Start()
	s.Run(3 * time.Second) // The checker wants the lease gone on time.
}

// Seed 945006970 stopped a node that the cluster had admitted, and that had no map yet.
func TestANodeThatIsStoppedAsItJoinsDelaysNoExpiry(t *testing.T) {
	if knownbug.Expect(t, "stop-while-joining-delays-an-expiry", `L1: .* is live after`) {
		return
	}
	stopAfterJoining(t, 0)
}

func TestANodeThatIsStoppedSoonAfterItJoinedDelaysNoExpiry(t *testing.T) {
	stopAfterJoining(t, 500*time.Millisecond)
}

// stopAfterJoining stops a new node this long after its admission, and wants a dead lease to expire on time.
func stopAfterJoining(t *testing.T, after time.Duration) {
	s := newStory(t, sim.Config{})
	s.cast()
	s.client.Register(billing, "dead", time.Second).Must()
	joiner := s.AddNode()
	s.until(func() bool { return len(s.Map().Members) == len(s.Nodes) })
	s.Run(after)
	joiner.Stop()
	s.Run(3 * time.Second)
	s.expect(s.countExpiries() == 1, "the dead lease has not expired")
}
