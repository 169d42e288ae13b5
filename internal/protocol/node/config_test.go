package node

import (
	"math"
	"testing"

	"github.com/harborline/tideline/api"
)

// The lease timers add --away-after to a TTL, and the detector multiplies --suspicion by up to 100.
func TestTheLongestTimeoutsLeaveRoomForSums(t *testing.T) {
	tuning := Config{Tuning: Tuning{AwayAfter: math.MaxInt64, Suspicion: math.MaxInt64}}.withDefaults().Tuning
	if tuning.AwayAfter+api.MaxTTL < 0 || tuning.Suspicion > math.MaxInt64/100 {
		t.Fatalf("--away-after is %v and --suspicion %v, which overflow", tuning.AwayAfter, tuning.Suspicion)
	}
}
