//go:build slow

package sweep

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
)

// Any change to the protocol plays a seed differently, so one set of seeds could pass by luck.
func TestReactingToStallsMakesNoWaitMuchLonger(t *testing.T) {
	if knownbug.Expect(t, "reacting-lengthens-waits", `FAIL (p99|longest|p99, longest)\n`) {
		return
	}
	const sets = 12
	for set := range uint64(sets) {
		var report strings.Builder
		if err := Compare(&report, 1+set*seedsPerCell, "3n-0z-load50-stall60s-slowdisk"); err != nil {
			t.Fatalf("%v:\n%s", err, &report)
		}
	}
}

// The node writes again while it copies what it has missed. When repair took no rest, appends waited 2.5 s.
func TestANodeThatThawsIsNotSwampedByItsRepair(t *testing.T) {
	t.Parallel()
	c := cell{9, 3, 70, 0, frozen}
	if f := c.play(c.config(2), runLength); f.longest() > time.Second {
		t.Errorf("an append waited %v", f.longest())
	}
}
