package poller

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// Lag grows while a round waits for something to read. A node whose lag passes
// timing.LongestLag takes itself to be overloaded, and stops expiring leases.
func TestAnIdlePollerDoesNotLookOverloaded(t *testing.T) {
	if 2*idleWait >= timing.LongestLag {
		t.Errorf("two idle rounds take %v, and a lag of %v counts as overload", 2*idleWait, timing.LongestLag)
	}
}
