package watch

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// readFor plays a node with endless reading to do, whose turns are gap apart. It
// returns the time afterwards, and the bytes that it read in each step.
func readFor(p *pace, now, length, gap time.Duration) (time.Duration, int) {
	bytes := 0
	for end := now + length; now < end; now += gap {
		for p.advance(now); p.admits(); bytes += minPageBytes {
			p.begin(maxPageBytes)
			p.end(maxPageBytes, minPageBytes)
		}
	}
	return now, bytes / int(length/timing.CatchUpStep)
}

func TestTheRateFollowsLateness(t *testing.T) {
	var p pace
	now := time.Hour
	for _, phase := range []struct {
		gap  time.Duration
		want int
	}{
		{timing.CatchUpStep, maxRate},
		{timing.CatchUpBurst, minRate},
		{timing.CatchUpStep / 4, maxRate},
		{4 * timing.CatchUpBurst, minRate / 4}, // A starved node doesn't make up for lost time.
	} {
		now, _ = readFor(&p, now, time.Second, phase.gap)
		var rate int
		if now, rate = readFor(&p, now, time.Second, phase.gap); rate < phase.want*9/10 || rate > phase.want*11/10 {
			t.Errorf("with turns %v apart it read %d bytes a step, want %d", phase.gap, rate, phase.want)
		}
	}
}
