package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
)

// Leases that fall silent with the zone are held for that, and for nothing else.
func TestLosingOneZoneOfThreeMakesNoMinority(t *testing.T) {
	s := beginInZones(t, node.Tuning{})
	s.crashLeadersZone()
	s.Run(2 * time.Second)
	s.abandonLeases(ttl)
	for range 20 {
		for _, l := range s.listings() {
			s.expect(l.ExpiryHeldReason != string(api.HoldMinority), "a writer takes itself to be in a minority")
		}
		s.Run(250 * time.Millisecond)
	}
}
