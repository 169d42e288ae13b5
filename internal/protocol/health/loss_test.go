package health

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Shards must be home 30 s after a fault, and a second probation takes 8 s of that.
func TestABusyLinkIsSoonWellOnceItLosesNoPackets(t *testing.T) {
	if knownbug.Expect(t, "packet-loss-is-remembered-too-long", "still counted as lossy") {
		return
	}
	links := []*Loss{{}, {}, {}, {}}
	sweep := func(sent, resent uint64) {
		links[0].Measure(timing.Sweep, sent, resent)
		for _, other := range links[1:] {
			other.Measure(timing.Sweep, 1000, 0)
		}
		CompareLosses(links)
	}
	for range 100 {
		sweep(1000, 20)
	}
	if !links[0].Lossy() {
		t.Fatal("a loss of 2% went unnoticed")
	}
	var after time.Duration
	for ; links[0].Lossy() && after < time.Minute; after += timing.Sweep {
		sweep(20, 0) // The node has lost its shards, and gets little but heartbeats.
	}
	if after > 20*time.Second {
		t.Errorf("the link still counted as lossy %v after its last loss", after)
	}
}
