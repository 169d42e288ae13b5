package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

func TestADiskWithoutItsIdentityGivesBackTheLastCheckpoint(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint("node ", i), func(t *testing.T) {
			s := begin(t, sim.Config{Retention: 5 * time.Second})
			s.client.Register(billing, "old", time.Hour).Must()
			s.untilTrimmed()
			s.WaivePromises()
			holder := s.Nodes[i]
			for _, n := range s.Nodes {
				n.Crash()
			}
			intact := holder.Disk.Clone()
			for _, n := range s.Nodes {
				n.Disk.DamageCheckpoint(0)
				n.Start()
			}
			s.untilSaid("shard 0", "accept-loss")

			holder.Crash()
			holder.Disk.RegainCheckpoint(intact, 0)
			holder.Disk.LoseIdentity()
			holder.Start()
			s.Settle()
			s.expectList(s.client.Discover(billing), "old")
		})
	}
}
