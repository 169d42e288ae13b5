package latency

import "time"

// A delivery's time begins at that of its oldest event, which is the writer's time of day in whole milliseconds.

// A Held is a watcher's batch that has yet to be sent. The zero Held is not in the sample.
type Held struct {
	since  time.Duration
	weight Weight
}

// Hold is for the first record of a batch.
func (m *Meter) Hold() Held {
	if m == nil {
		return Held{}
	}
	if weight := m.samplers[Watch].next(&m.random); weight != 0 {
		return Held{m.world.Now(), weight}
	}
	return Held{}
}

// Sampled reports whether Sent should be called.
func (h Held) Sampled() bool { return h.weight != 0 }

// Sent counts a batch whose first record has a time in Unix milliseconds. One without is no event, and is left out.
func (m *Meter) Sent(h Held, timeMs int64) {
	if timeMs == 0 {
		return
	}
	held := m.world.Now() - h.since
	whole, histograms := max(m.age(timeMs), held), &m.histograms[Watch]
	histograms.Whole.add(whole, h.weight)
	histograms.ByStage[Commit].add(whole-held, h.weight)
	histograms.ByStage[Batch].add(held, h.weight)
}

// Delivered counts a delivery that has no stages.
func (m *Meter) Delivered(op Op, timeMs int64) {
	if m == nil || timeMs == 0 {
		return
	}
	if weight := m.samplers[op].next(&m.random); weight != 0 {
		m.histograms[op].Whole.add(m.age(timeMs), weight)
	}
}

func (m *Meter) age(timeMs int64) time.Duration {
	return m.world.TimeOfDay().Sub(time.UnixMilli(timeMs))
}
