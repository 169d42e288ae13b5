package stories

import (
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
