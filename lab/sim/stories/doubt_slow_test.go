//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

func TestLeasesThatFallSilentWithAZoneAreHeldOnlyForAwayAfter(t *testing.T) {
	const awayAfter = 3 * ttl
	s := beginInZones(t, node.Tuning{AwayAfter: awayAfter})
	s.abandonLeases(ttl)
	s.crashLeadersZone()
	s.Run(awayAfter - time.Second/2)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
	s.expectUnheard(api.HoldAbsentNode, s.listings()...)
	s.Run(ttl/2 + ttl + 3*time.Second/2) // Each is held from its first missed renewal, and then gets its grace.
	s.expectNoneListed()
}

// The rack has the epoch store too, so it can change epochs while no holder reaches it.
func TestHandoversInAMinorityCostALeaseNoTime(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 12})
	s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
	rack := s.Replicas(0)
	for _, n := range s.Voters() {
		if !slices.Contains(rack, n) {
			rack = append(rack, n)
		}
	}
	s.Unplug(rack...)
	s.Run(time.Second)
	timers := s.overhear(func(m sim.Message) bool { return len(m.Timers) > 0 })
	for range 6 {
		writer := s.Writer(0)
		writer.Stop()
		writer.Start()
		s.Run(4 * time.Second)
	}
	left := func(m sim.Message) time.Duration { return m.Timers[0].Leases[0].Expiry.Left }
	first, last := left((*timers)[0]), left((*timers)[len(*timers)-1])
	s.expect(len(*timers) >= 6 && last >= first, "%d handovers ran the lease down from %v to %v", len(*timers), first, last)

	s.Heal()
	s.Run(ttl)
	s.expectList(s.client.Discover(billing), "live")
}

// The nodes find each other 12 s before the clients get through, as they would behind a
// load balancer's health check. Before that, the outage has lasted for over three TTLs.
func TestHoldersThatReturnLateAfterALongOutageKeepTheirLeases(t *testing.T) {
	for name, cutOff := range map[string]func(s *story){
		"no quorum": func(s *story) {
			for _, n := range s.Nodes {
				s.Isolate(n)
			}
		},
		"minority": func(s *story) { s.Isolate(s.Replicas(0)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 6})
			machines := s.crowd(10 * time.Second)
			for _, machine := range machines {
				machine.Cut(s.Nodes...)
			}
			cutOff(s)
			s.Run(35 * time.Second)
			s.Heal()
			s.Run(12 * time.Second)
			for _, machine := range machines {
				machine.Mend()
			}
			s.Run(10 * time.Second)
			s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
		})
	}
}
