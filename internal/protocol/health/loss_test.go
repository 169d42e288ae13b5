package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestABusyLinkIsSoonWellOnceItLosesNoPackets(t *testing.T) {
	links := []*Loss{{}, {}, {}, {}}
	sweep := func(sent, resent uint64) {
		links[0].Measure(timing.Sweep, sent, resent, nil)
		for _, other := range links[1:] {
			other.Measure(timing.Sweep, 1000, 0, nil)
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
	if after > timing.PacketLossMemory {
		t.Errorf("the link still counted as lossy %v after its last loss", after)
	}
}

// A node that has been relieved gets few packets, so its losses are far apart.
func TestAQuietLinkThatGoesOnLosingPacketsIsNeverWellForAProbation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lost := func() (n uint64) {
		for range 10 {
			if random.Float64() < 0.01 {
				n++
			}
		}
		return n
	}
	links, far := []*Loss{{}, {}, {}, {}}, new(Loss)
	var blamedAt time.Duration
	for now := timing.Sweep; now < 10*time.Hour; now += timing.Sweep {
		far.Measure(timing.Sweep, 10, lost(), links[0].Report())
		links[0].Measure(timing.Sweep, 10, lost(), far.Report())
		for _, other := range links[1:] {
			other.Measure(timing.Sweep, 1000, 0, nil)
		}
		if CompareLosses(links); links[0].Lossy() {
			blamedAt = now
		}
		if now > time.Minute && now-blamedAt >= timing.Probation {
			t.Fatalf("after %v the link has counted as well since %v", now, blamedAt)
		}
	}
}

func TestNoLinkIsBlamedWhenAllStopLosingPackets(t *testing.T) {
	links, far := []*Loss{{}, {}, {}, {}}, make([]Loss, 4)
	for sweep := range 600 {
		for i, l := range links {
			var resent uint64
			if sweep < 100+5*i {
				resent = 20
			}
			far[i].Measure(timing.Sweep, 1000, resent, nil)
			l.Measure(timing.Sweep, 1000, 0, far[i].Report())
		}
		CompareLosses(links)
		for i, l := range links {
			if l.Lossy() {
				t.Fatalf("link %d is blamed in sweep %d", i, sweep)
			}
		}
	}
}
