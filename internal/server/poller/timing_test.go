package poller

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Bytes that wake a thread may have come at any time since its round before. A node whose
// lag passes timing.LongestLag takes itself to be overloaded, and stops expiring leases.
func TestAnIdlePollerDoesNotLookOverloaded(t *testing.T) {
	if 2*idleWait >= timing.LongestLag {
		t.Errorf("two idle rounds take %v, and a lag of %v counts as overload", 2*idleWait, timing.LongestLag)
	}
}

func TestSleepWithNothingToReadIsNoLag(t *testing.T) {
	p := start(t)
	// A thread that loses its CPU in a round really does lag. So no round gives more samples than an idle one would.
	var lags []time.Duration
	samplesOf := map[int64]int64{}
	eventually(t, "there were enough rounds", func() bool {
		round := p.ordinary[0].caughtUpAt.Load()
		if samplesOf[round]++; samplesOf[round] <= idleWait.Milliseconds() {
			lags = append(lags, p.Lag())
		}
		return len(lags) == 200
	})
	if slices.Sort(lags); lags[len(lags)/2] > timing.BusyWait/2 {
		t.Errorf("an idle poller's median lag is %v, and %v counts as busy", lags[len(lags)/2], timing.BusyWait)
	}
}

// A round that is paused or starved in its sleep doesn't wake for what arrives.
func TestBytesThatFailToWakeARoundAreLag(t *testing.T) {
	const pause = moment / 5
	p, err := newPoller(Config{CPUs: 4})
	check(t, err)
	defer p.Close(0)
	for _, s := range p.ordinary {
		s.asleep.Store(true)
	}
	client, accepted := socketPair(t)
	adopt(t, p, accepted, Options{MaxFrame: 1 << 10}, stuck{})
	_, err = client.Write(frame.Append(nil, message("renew").Encode))
	check(t, err)
	time.Sleep(pause)
	if lag := p.Lag(); lag < pause {
		t.Errorf("after %v without a read, the lag is %v", pause, lag)
	}
}
