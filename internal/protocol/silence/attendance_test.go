package silence

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A witness that thaws reads a stopped member's old envelopes, and for a moment says that it hears it.
func TestOnlyAWitnessThatKeepsHearingAMemberShowsThatItRanAgain(t *testing.T) {
	for heardFor, want := range map[time.Duration]bool{timing.LongestGap: false, 2 * timing.ChannelSilence: true} {
		a := attendance{heardAt: time.Second}
		for since := time.Duration(0); since <= heardFor; since += timing.Sweep {
			a.hearsay.noteWitness(time.Minute + since)
		}
		if a.ranAgain() != want {
			t.Errorf("heard for %v, it ran again: %v", heardFor, !want)
		}
	}
}
