package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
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
// Just after it has one, some node may have yet to find it present.
func TestANodeThatIsStoppedAsItJoinsDelaysNoExpiry(t *testing.T) {
	for seed := range uint64(12) {
		for _, after := range []time.Duration{0, 80 * time.Millisecond, 160 * time.Millisecond} {
			t.Run(fmt.Sprint(seed, "/", after), func(t *testing.T) { stopAfterJoining(t, seed, after) })
		}
	}
}

func TestANewNodeThatCannotBeAdmittedStopsSoon(t *testing.T) {
	s := newStory(t, sim.Config{})
	s.Nodes[0].Crash()
	s.Nodes[1].Crash()
	joiner := s.AddNode()
	s.Run(time.Second)
	joiner.Terminate()
	s.Run(1100 * time.Millisecond)
	s.expect(!joiner.Running(), "it is still waiting for a map")
}

func TestANodeThatIsStoppedSoonAfterItJoinedDelaysNoExpiry(t *testing.T) {
	stopAfterJoining(t, 0, 500*time.Millisecond)
}

// stopAfterJoining stops a new node this long after its admission, and wants a dead lease to expire on time.
func stopAfterJoining(t *testing.T, seed uint64, after time.Duration) {
	s := newStory(t, sim.Config{Seed: seed})
	s.cast()
	s.client.Register(billing, "dead", time.Second).Must()
	joiner := s.AddNode()
	s.until(func() bool { return len(s.Map().Members) == len(s.Nodes) })
	s.Run(after)
	joiner.Stop()
	s.Run(3 * time.Second)
	s.expect(s.countExpiries() == 1, "the dead lease has not expired")
}
