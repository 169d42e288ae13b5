package sweep

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// "make sweep" and "make sim-noisy" judge the rule. These only keep the harness working.

func TestTheRuleAndTheControlGetTheSameLoad(t *testing.T) {
	c := cell{nodes: 3, load: 50, fault: noFault}
	rule, control := c.play(c.config(1), 2*time.Second), c.play(asControl(c.config(1)), 2*time.Second)
	if len(rule.waits) != len(control.waits) {
		t.Errorf("the rule got %d appends, and the control %d", len(rule.waits), len(control.waits))
	}
	if busy := percent(control.busy, control.nodeTime); busy < 40 || busy > 60 {
		t.Errorf("a load of 50%% kept the nodes %.0f%% busy", busy)
	}
}

func TestANoisyRunEndsWithACrashAndALostZone(t *testing.T) {
	a := shape{nodes: 3, zones: 3}.play(1, 5*time.Second, 1)
	if len(a.waits) == 0 || a.mapBytes == 0 || a.crashWaits[0] < timing.GapMargin {
		t.Errorf("it saw %d appends, a map of %.0f bytes, and a crash that cost %v", len(a.waits), a.mapBytes, a.crashWaits[0])
	}
}
