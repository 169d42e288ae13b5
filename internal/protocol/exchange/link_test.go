package exchange

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	ms       = time.Millisecond
	watchID  = 1
	ackBytes = 50
)

// A rig is one link, and the packets that have left on it.
type rig struct {
	Link
	schedule Schedule
	now      time.Duration
	holding  bool
	held     []uint64
	packets  []packet
	stated   []uint32
}

type packet struct {
	at  time.Duration
	ids []uint64
}

// began keeps the clock from being 0, which no driver's is.
const began = time.Hour

func newRig(spacing time.Duration) *rig {
	r := &rig{now: began}
	r.schedule.SetSpacing(spacing)
	r.Join(&r.schedule, r)
	return r
}

func (r *rig) Hold() { r.holding = true }

func (r *rig) Release() {
	r.packets = append(r.packets, packet{r.now - began, r.held})
	r.held, r.holding = nil, false
}

func (r *rig) Send(m *api.Response) { r.stated = append(r.stated, m.GetSpacingUs()) }

func (r *rig) answer(id uint64, bytes int) {
	if r.IsSpaced() {
		r.Sending(id, bytes)
	}
	r.held = append(r.held, id)
	if !r.holding {
		r.Release()
	}
}

func (r *rig) append(ids ...uint64) {
	for _, id := range ids {
		r.Asked(&api.Request{Id: id, Write: new(api.Write)})
	}
}

// pass ends a turn, and gives further ones when the schedule asks for them.
func (r *rig) pass(d time.Duration) {
	end := r.now + d
	for next := r.schedule.Flush(r.now); next != 0 && next <= end; next = r.schedule.Flush(r.now) {
		r.now = next
	}
	r.now = end
}

func TestWhenResponsesLeave(t *testing.T) {
	const spacing = 20 * ms
	for name, c := range map[string]struct {
		spacing time.Duration
		play    func(*rig)
		want    []packet
	}{
		"each at once, without a spacing": {0, func(r *rig) {
			r.append(2, 3)
			r.answer(2, ackBytes)
			r.answer(watchID, ackBytes)
		}, []packet{{0, []uint64{2}}, {0, []uint64{watchID}}}},
		"with the last answer of their exchange": {spacing, func(r *rig) {
			r.answer(watchID, ackBytes)
			r.append(2, 3)
			r.pass(3 * ms)
			r.answer(3, ackBytes)
			r.pass(2 * ms)
			r.answer(2, ackBytes)
		}, []packet{{5 * ms, []uint64{watchID, 3, 2}}}},
		"without a dead shard's, which follows when it comes": {spacing, func(r *rig) {
			r.append(2, 3)
			r.answer(3, ackBytes)
			r.pass(50 * ms)
			r.answer(2, ackBytes)
		}, []packet{{spacing, []uint64{3}}, {50 * ms, []uint64{2}}}},
		"together, if several of a relayed client's miss their exchange": {spacing, func(r *rig) {
			r.Share()
			r.append(2, 3, 4)
			r.answer(2, ackBytes)
			r.pass(spacing + ms)
			r.answer(3, ackBytes)
			r.pass(ms)
			r.answer(4, ackBytes)
		}, []packet{{spacing, []uint64{2}}, {2 * spacing, []uint64{3, 4}}}},
		"with a pong, and not those that were asked before its ping": {spacing, func(r *rig) {
			r.Share()
			r.append(2, 3)
			r.Asked(&api.Request{Id: 4, Ping: true})
			r.answer(4, ackBytes)
			r.pass(ms)
			r.answer(2, ackBytes)
			r.pass(ms)
			r.answer(3, ackBytes)
		}, []packet{{0, []uint64{4}}, {spacing, []uint64{2, 3}}}},
		"without waiting for a parked hedge": {spacing, func(r *rig) {
			r.Asked(&api.Request{Id: 2, Write: new(api.Write), Hedge: true})
			r.append(3)
			r.answer(3, ackBytes)
		}, []packet{{0, []uint64{3}}}},
		"late enough for the next packet to acknowledge them": {60 * ms, func(r *rig) {
			r.append(2)
			r.answer(2, ackBytes)
		}, []packet{{60*ms - timing.AckRides, []uint64{2}}}},
		"after the spacing, if they are deliveries": {spacing, func(r *rig) {
			r.answer(watchID, ackBytes)
		}, []packet{{spacing, []uint64{watchID}}}},
		"with a pong": {spacing, func(r *rig) {
			r.answer(watchID, ackBytes)
			r.Asked(&api.Request{Id: 2, Ping: true})
			r.answer(2, ackBytes)
		}, []packet{{0, []uint64{watchID, 2}}}},
		"with routes": {spacing, func(r *rig) { r.answer(0, ackBytes) }, []packet{{0, []uint64{0}}}},
		"once they fill a packet": {spacing, func(r *rig) {
			r.answer(watchID, api.FullExchangeBytes)
		}, []packet{{0, []uint64{watchID}}}},
		"at once, if a watch has just had credit": {spacing, func(r *rig) {
			r.Asked(&api.Request{Id: watchID, Credit: 100})
			r.pass(ms)
			r.answer(watchID, ackBytes)
		}, []packet{{ms, []uint64{watchID}}}},
		"when the spacing ends": {spacing, func(r *rig) {
			r.answer(watchID, ackBytes)
			r.pass(ms)
			r.schedule.SetSpacing(0)
		}, []packet{{ms, []uint64{watchID}}}},
	} {
		r := newRig(c.spacing)
		c.play(r)
		r.pass(time.Second)
		if !slices.EqualFunc(r.packets, c.want, func(a, b packet) bool { return a.at == b.at && slices.Equal(a.ids, b.ids) }) {
			t.Errorf("%s: got %v, want %v", name, r.packets, c.want)
		}
	}
}

func TestAClientIsToldOfEachSpacingOnce(t *testing.T) {
	r := newRig(0)
	for _, spacing := range []time.Duration{0, ms, ms, 0, 0} {
		r.schedule.SetSpacing(spacing)
		r.answer(watchID, ackBytes)
		r.pass(time.Second)
	}
	if want := []uint32{1000, 0}; !slices.Equal(r.stated, want) {
		t.Errorf("it was told %v, want %v", r.stated, want)
	}
}

func TestALinkWithFewRequestsHasAShortSpacing(t *testing.T) {
	r, id := newRig(timing.LongestSpacing), uint64(watchID)
	// play returns the spacing that the client knows of after a while at some requests a second, and the wait of its last answer.
	play := func(rate time.Duration) (spacing, wait time.Duration) {
		var askedAt time.Duration
		for range 3 * timing.DensityWindow * rate / time.Second {
			r.pass(time.Second / rate)
			r.pass(0)
			id, askedAt = id+1, r.now-began
			r.append(id)
			r.answer(id, ackBytes)
		}
		r.pass(timing.LongestSpacing)
		return time.Duration(r.stated[len(r.stated)-1]) * time.Microsecond, r.packets[len(r.packets)-1].at - askedAt
	}
	for i, step := range []struct {
		rate   time.Duration
		sparse bool
	}{{8, false}, {4, true}, {8, true}, {12, false}, {4, true}} {
		want := timing.LongestSpacing
		if step.sparse {
			want = timing.SparseSpacing
		}
		if spacing, wait := play(step.rate); spacing != want || (wait == 0) != step.sparse {
			t.Errorf("step %d, at %d a second: the spacing is %v, and an answer waited %v; want a spacing of %v", i, step.rate, spacing, wait, want)
		}
	}
	for range 50 {
		id++
		r.append(id)
		r.answer(id, ackBytes)
	}
	if got := r.stated[len(r.stated)-1]; got != uint32(timing.LongestSpacing.Microseconds()) {
		t.Errorf("in a burst, the spacing is %d µs", got)
	}
	r.Share()
	if spacing, _ := play(4); spacing != timing.LongestSpacing {
		t.Errorf("a link that a relay shares has a spacing of %v", spacing)
	}
}

func TestLostPacketsRaiseTheSpacingOnlySoFarAndForAWhile(t *testing.T) {
	var s Spacing
	run := func(d time.Duration, dropping bool, packets int) time.Duration {
		for range d / timing.Tick {
			s.Tick(timing.Tick, Delays{Dropping: dropping}, packets)
		}
		return s.Now()
	}
	if got := run(time.Minute, true, 10); got != 0 {
		t.Errorf("with few packets the spacing is %v", got)
	}
	if got := run(time.Minute, true, 100); got < 30*ms || got > timing.LongestForLoss {
		t.Errorf("while packets are lost it is %v", got)
	}
	if got := run(5*time.Second, false, 100); got < 20*ms {
		t.Errorf("soon afterwards it is %v", got)
	}
	if got := run(30*time.Second, false, 100); got != 0 {
		t.Errorf("long afterwards it is %v", got)
	}
}

func TestWhatRaisesTheSpacing(t *testing.T) {
	const many, few = 100, 10 // in a tick
	for name, c := range map[string]struct {
		delay, lasting time.Duration
		packets        int
		least, most    time.Duration
	}{
		"a queue that stands":      {30 * ms, time.Second, many, 80 * ms, timing.LongestSpacing},
		"a short one":              {6 * ms, 10 * time.Second, many, ms, 20 * ms},
		"one late ping":            {80 * ms, 30 * ms, many, 0, 0},
		"a queue of large packets": {30 * ms, time.Second, few, 0, 0},
	} {
		var s Spacing
		for at := -time.Second; at < c.lasting; at += timing.Tick {
			delay := c.delay
			if at < 0 {
				delay = 0
			}
			s.Tick(timing.Tick, Delays{All: delay}, c.packets)
		}
		if s.Now() < c.least || s.Now() > c.most {
			t.Errorf("%s: the spacing is %v, want %v to %v", name, s.Now(), c.least, c.most)
		}
	}
}
