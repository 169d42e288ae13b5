package flow

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const appendCost = 1000

// A bottleneck is a gate in front of one queue, whose length it learns of late.
type bottleneck struct {
	Gate
	now time.Duration
	// capacity and offered are costs a second. queued is what waits, and extra is a delay with another cause.
	capacity, offered, queued float64
	extra                     time.Duration
	delays                    []time.Duration
	carried                   float64
}

func (b *bottleneck) delay() time.Duration {
	return time.Duration(b.queued / b.capacity * float64(time.Second))
}

func (b *bottleneck) take(cost int) {
	b.Took(cost, false)
	b.queued += float64(cost)
}

// join adds a session that always has more to send, and returns what it has been granted.
func (b *bottleneck) join(tenant access.Tenant) (granted *int) {
	granted = new(int)
	w := &Want{Least: appendCost, Most: math.MaxInt32}
	w.Grant = func(cost int) {
		*granted += cost
		b.take(cost)
		if b.offered > b.capacity/2 {
			b.Join(tenant, w)
		}
	}
	b.Join(tenant, w)
	return granted
}

// run returns the share of the capacity that was used, and the longest delay.
func (b *bottleneck) run(d time.Duration) (use float64, longest time.Duration) {
	const ticksLate = 5
	b.carried = 0
	for end := b.now + d; b.now < end; b.now += timing.Tick {
		b.delays = append(b.delays, b.delay()+b.extra)
		b.Tick(b.now, timing.Tick, b.delays[max(len(b.delays)-1-ticksLate, 0)])
		if b.Rationing() && b.Waiting() > 0 {
			b.Serve(b.now)
		} else {
			b.take(int(b.offered * timing.Tick.Seconds()))
		}
		done := min(b.queued, b.capacity*timing.Tick.Seconds())
		b.queued, b.carried, longest = b.queued-done, b.carried+done, max(longest, b.delay())
	}
	return b.carried / b.capacity / d.Seconds(), longest
}

// overloaded returns a bottleneck that has just begun to ration.
func overloaded(t *testing.T, capacity float64) *bottleneck {
	b := &bottleneck{capacity: capacity, offered: 0.4 * capacity}
	if b.run(5 * time.Second); b.Rationing() {
		t.Fatal("it rations though there is room")
	}
	for b.offered = 3 * capacity; !b.Rationing(); b.run(timing.Tick) {
		if b.delay() > time.Second {
			t.Fatal("it doesn't ration")
		}
	}
	return b
}

func (b *bottleneck) expectSettled(t *testing.T) {
	t.Helper()
	if use, longest := b.run(10 * time.Second); use < 0.95 || longest > 3*timing.TargetDelay {
		t.Errorf("%.0f%% of %.0f a second was used, with delays of up to %v", 100*use, b.capacity, longest)
	}
}

func TestTheRateFindsAnyCapacityAndFollowsIt(t *testing.T) {
	for _, capacity := range []float64{1e6, 3e7, 1e9} {
		b := overloaded(t, capacity)
		for range 100 {
			b.join(access.NoTenant)
		}
		b.run(3 * time.Second)
		b.expectSettled(t)
		for _, factor := range []float64{0.5, 4} {
			b.capacity, b.offered = factor*b.capacity, factor*b.offered
			b.run(4 * time.Second)
			b.expectSettled(t)
		}
		b.offered = b.capacity / 10
		if b.run(3 * timing.RationFor); b.Rationing() {
			t.Errorf("it still rations after the overload of %.0f a second", capacity)
		}
	}
}

func TestADelayWithAnotherCauseIsAccepted(t *testing.T) {
	b := overloaded(t, 1e7)
	b.join(access.NoTenant)
	b.run(3 * time.Second)
	b.extra = 300 * time.Millisecond
	b.run(8 * time.Second)
	if use, _ := b.run(10 * time.Second); use < 0.95 {
		t.Errorf("%.0f%% of the capacity was used", 100*use)
	}
}

func TestSessionsAndTenantsGetEqualShares(t *testing.T) {
	b := overloaded(t, 1e7)
	lone, crowd := b.join(1), []*int{b.join(2), b.join(2), b.join(2)}
	b.run(5 * time.Second)
	crowd = append(crowd, b.join(2)) // It comes late, and must catch up with nobody.
	*lone, *crowd[0], *crowd[1], *crowd[2] = 0, 0, 0, 0
	b.run(10 * time.Second)
	for i, granted := range crowd {
		if share := float64(*granted) / float64(*lone); math.Abs(share-0.25) > 0.02 {
			t.Errorf("session %d of four has %.2f of what the other tenant has", i, share)
		}
	}
}

func TestASmallWantPassesLargeOnesAndStarvesNone(t *testing.T) {
	const batch, batches = 1 << 20, 20
	b := overloaded(t, 1e7)
	var served, servedBeforeSmall int
	for range batches {
		b.Join(access.NoTenant, &Want{Least: batch, Most: batch, Grant: func(cost int) { served++; b.take(cost) }})
	}
	b.Join(access.NoTenant, &Want{Least: 1, Most: 1, Grant: func(int) { servedBeforeSmall = served }})
	b.join(access.NoTenant)
	if b.run(10 * time.Second); servedBeforeSmall > 1 || served < batches {
		t.Errorf("the small want waited for %d large ones, and %d of %d were served in the end", servedBeforeSmall, served, batches)
	}
}

func TestAWindowFollowsWhatIsAcknowledged(t *testing.T) {
	const rate = 20e6
	var w Window
	for range 300 {
		w.InFlight += max(w.Room(), 0)
		w.Acked(min(w.InFlight, int(rate*timing.Tick.Seconds())))
		w.Tick(timing.Tick, 0)
	}
	if held := time.Duration(float64(w.InFlight) / rate * float64(time.Second)); held < timing.WindowSpan/2 || held > 5*timing.WindowSpan/4 {
		t.Errorf("the lane holds %v of work", held)
	}
	for range 300 {
		w.Tick(timing.Tick, 0)
	}
	if w.InFlight = 0; w.Room() > leastWindow+100 {
		t.Errorf("a follower that has stopped may be sent %d bytes", w.Room())
	}
}
