package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A reading node has flows with endless work.
type readingNode struct {
	Budget
	now, tickedAt time.Duration
	// gap is the time between turns, and load is asked at each tick.
	gap  time.Duration
	load func() Load
	sent map[Flow]int
}

func newReadingNode() *readingNode {
	return &readingNode{now: time.Hour, tickedAt: time.Hour, gap: timing.BulkStep, load: func() Load { return Load{} }, sent: map[Flow]int{}}
}

func (n *readingNode) keepReading(f Flow, page int) {
	n.Ask(f, page, func(g Grant) {
		n.sent[f] += g.Bytes
		g.Done(g.Bytes)
		n.keepReading(f, page)
	})
}

// play returns the bytes a second of all flows.
func (n *readingNode) play(length time.Duration) (rate int) {
	clear(n.sent)
	for end := n.now + length; n.now < end; n.now += n.gap {
		if step := n.now - n.tickedAt; step >= timing.Tick {
			n.tickedAt = n.now
			n.Tick(step, n.load())
		}
		n.Serve(n.now)
		n.Due(n.now)
	}
	for _, bytes := range n.sent {
		rate += int(float64(bytes) / length.Seconds())
	}
	return rate
}

func TestTheRateFollowsLateness(t *testing.T) {
	n := newReadingNode()
	n.keepReading(Flow{}, 256<<10)
	for _, phase := range []struct {
		gap  time.Duration
		want int
	}{
		{timing.BulkStep, mostLeisure},
		{timing.BulkBurst, leastLeisure},
		{timing.BulkStep / 4, mostLeisure},
		{4 * timing.BulkBurst, leastLeisure / 4}, // A starved node doesn't make up for lost time.
	} {
		n.gap = phase.gap
		n.play(2 * time.Second)
		if got := n.play(time.Second) / 1000; got < phase.want*9/10 || got > phase.want*11/10 {
			t.Errorf("with turns %v apart it read %d bytes a step, want %d", phase.gap, got, phase.want)
		}
	}
}

const idleRate = 400 << 20

func TestAnIdleNodeSoonAllowsALargeRate(t *testing.T) {
	n := newReadingNode()
	n.keepReading(Flow{Kind: Repair}, 256<<10)
	n.play(400 * time.Millisecond)
	if got := n.play(100 * time.Millisecond); got < idleRate {
		t.Errorf("it allows %d MiB/s", got>>20)
	}
}

func TestJitterIsNoQueue(t *testing.T) {
	for _, jitter := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		for _, known := range []bool{true, false} {
			n, random := newReadingNode(), rand.New(rand.NewPCG(1, 2))
			var delay, pingedAt time.Duration
			n.load = func() Load {
				if n.now-pingedAt >= timing.QueueSample {
					pingedAt = n.now
					// Each end of two ways measures a round trip, and the longest counts.
					roundTrip := func() time.Duration {
						return time.Duration(random.Int64N(int64(jitter/2)) + random.Int64N(int64(jitter/2)))
					}
					delay = max(roundTrip(), roundTrip(), roundTrip(), roundTrip())
				}
				return Load{Delay: delay}
			}
			if known {
				n.play(5 * time.Second)
			}
			n.keepReading(Flow{}, 256<<10)
			if !known {
				n.play(2 * time.Second)
			}
			n.play(time.Second)
			for range 12 {
				if got := n.play(5 * time.Second); got < idleRate {
					t.Errorf("with a jitter of %v (known beforehand: %v) it allows %d MiB/s", jitter, known, got>>20)
				}
			}
		}
	}
}

func TestRationingLeavesAFloor(t *testing.T) {
	n := newReadingNode()
	n.load = func() Load { return Load{Delay: timing.TargetDelay, Rationing: true} }
	n.keepReading(Flow{}, 256<<10)
	n.play(3 * time.Second)
	if got := n.play(20 * time.Second); got < leastSpare*9/10 || got > leastSpare*11/10 {
		t.Errorf("it allows %d bytes a second, want %d", got, leastSpare)
	}
	n.load = func() Load { return Load{} }
	n.play(5 * time.Second)
	if got := n.play(time.Second); got < idleRate {
		t.Errorf("5 s afterwards it allows %d MiB/s", got>>20)
	}
}

func TestACrowdGetsNoMoreThanALoneReader(t *testing.T) {
	n, crowd, lone := newReadingNode(), Flow{Tenant: 1}, Flow{Tenant: 2}
	for range 1000 {
		n.keepReading(crowd, 256<<10)
	}
	n.play(time.Second)
	n.keepReading(lone, 32<<10)
	n.play(time.Second)
	if n.sent[lone] < n.sent[crowd]*9/10 || n.sent[crowd] < n.sent[lone]*9/10 {
		t.Errorf("the crowd got %d bytes, and the lone reader %d", n.sent[crowd], n.sent[lone])
	}
}

// The delays are like those on a crowded machine: mostly short, in spells of longer ones that have nothing to do with the flows.
func TestANoisyMachineDoesNotHoldTheFlowsDown(t *testing.T) {
	for seed := range uint64(5) {
		n, random := newReadingNode(), rand.New(rand.NewPCG(seed, 2))
		var delay, until time.Duration
		n.load = func() Load {
			if n.now >= until {
				delay = time.Duration(random.ExpFloat64() * float64(4*time.Millisecond))
				if random.IntN(40) == 0 {
					delay = time.Duration(20+random.IntN(60)) * time.Millisecond
				}
				until = n.now + max(timing.QueueSample, delay)
			}
			return Load{Delay: delay}
		}
		n.keepReading(Flow{}, 256<<10)
		if got := n.play(20 * time.Second); got < idleRate/4 {
			t.Errorf("with seed %d it allows %d KiB/s", seed, got>>10)
		}
	}
}
