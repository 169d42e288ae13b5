//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

// The checker fails the story if the lease expires.
func TestAGatewayFindsAnotherWayInTimeForTheShortestLease(t *testing.T) {
	renewals := inLane(peer.ForwardedRenewals)
	for name, fault := range map[string]func(s *story, forwarder, writer *sim.Node){
		"cut":                          (*story).Cut,
		"cut one way":                  (*story).CutOneWay,
		"dead lane":                    func(s *story, forwarder, writer *sim.Node) { s.Drop(all(from(forwarder), to(writer), renewals)) },
		"dead lanes from every member": func(s *story, _, writer *sim.Node) { s.Drop(all(to(writer), renewals)) },
		"dead lanes to every member":   func(s *story, _, writer *sim.Node) { s.Drop(all(from(writer), renewals)) },
		"dead lanes from two more members": func(s *story, forwarder, writer *sim.Node) {
			s.Drop(all(from(append(s.Others(forwarder, writer)[:2], forwarder)...), to(writer), renewals))
		},
	} {
		// Among fourteen the forwarder is far from the writer, so heartbeats need a second to show a cut.
		for _, nodes := range []int{5, 14} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				s := begin(t, sim.Config{Nodes: nodes})
				writer := s.Writer(0)
				forwarder := s.Others(s.Replicas(0)...)[0]
				gateway := s.NewGatewayOf(forwarder)
				registration := gateway.Register(billing, "a", time.Second).Must()
				gateway.Keep(registration)
				s.Run(time.Second)

				fault(s, forwarder, writer)
				began := s.Now()
				gateway.Renew(registration).Must()
				atMost(s, "renewal's wait", s.Now()-began, 400*time.Millisecond)
				s.Run(20 * time.Second)
				s.expectList(s.client.Discover(billing), "a")
			})
		}
	}
}
