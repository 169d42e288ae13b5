//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// The writer misses only far nodes, which send it a heartbeat every 17 suspicions.
func TestARackThatIsCutOffEvictsNobodyWhateverTheSuspicion(t *testing.T) {
	for _, suspicion := range []time.Duration{150 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(suspicion), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 12, Shards: 2, Tuning: node.Tuning{Suspicion: suspicion}})
			s.Run(20 * suspicion)
			s.client.Keep(s.client.Register(s.NameIn(0), "live", time.Second).Must())
			for range 3 { // Each cut falls at another point between two of those heartbeats.
				s.Unplug(s.Replicas(0)...)
				s.Run(3 * time.Second)
				s.Heal()
				s.Run(4 * time.Second)
			}
		})
	}
}

func TestADoubtThatIsStillTrueOutlastsAwayAfter(t *testing.T) {
	const awayAfter = 10 * time.Second
	for name, strike := range map[string]func(*story){
		"minority": func(s *story) { s.Unplug(s.Replicas(0)[:2]...) },
		"overloaded": func(s *story) {
			for _, n := range s.Nodes {
				n.Overload()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Tuning: node.Tuning{AwayAfter: awayAfter}})
			s.client.Keep(s.client.Register(billing, "live", ttl).Must())
			strike(s)
			s.Run(3 * awayAfter)
			s.Heal()
			for _, n := range s.Nodes {
				n.CatchUp()
			}
			s.Run(2 * ttl)
			s.expectList(s.client.Discover(billing), "live")
		})
	}
}
