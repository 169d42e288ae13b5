package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func TestClientsBehindABalancerRideThroughTheLossOfAnyNode(t *testing.T) {
	faults := map[string][2]func(*sim.Node){
		"frozen": {(*sim.Node).Pause, (*sim.Node).Resume},
		"killed": {(*sim.Node).Kill, (*sim.Node).Start},
	}
	for name, fault := range faults {
		for _, onlySeeds := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", onlySeeds), func(t *testing.T) {
				s := begin(t, sim.Config{Nodes: 5})
				var clients []*sim.Client
				var watches []*sim.Watch
				for range 8 {
					client := s.NewClientBehindBalancer(onlySeeds)
					clients, watches = append(clients, client), append(watches, client.Watch(&api.Filter{Kind: api.Filter_STREAM, Name: orders}))
				}
				events := 0
				for _, n := range s.Nodes {
					s.Run(8 * time.Second)
					fault[0](n)
					atMost(s, "longest wait", s.appendFromEach(clients), 250*time.Millisecond)
					s.Run(250 * time.Millisecond)
					events += len(clients)
					for _, w := range watches {
						s.expect(len(w.Events()) == events, "a watch has %d of %d events", len(w.Events()), events)
					}
					fault[1](n)
				}
			})
		}
	}
}
