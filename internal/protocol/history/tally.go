package history

import (
	"slices"
	"sort"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A series has between samplesPerTally and four times as many samples, once it has that many writes.
const samplesPerTally = 64

// A series is the running total of some events' bytes.
type series struct {
	// samples has the total at some offsets, in order. It is never empty.
	samples []sample
	total   int64
	// began is where the latest write began, and ended where the latest whole one ended.
	began, ended sample
}

type sample struct {
	offset record.Offset
	total  int64
	// grain bounds the bytes since the sample before, less those of the last write. It is 0 if they can't be divided.
	grain int64
	// unixMs is no earlier than the time of any event before it, or 0 if that is unknown.
	unixMs int64
}

func seriesFrom(offset record.Offset) series { return series{samples: []sample{{offset: offset}}} }

// add takes the next event. Samples below a floor may go.
func (t *series) add(e record.Entry, floor record.Offset) {
	if t.total == t.ended.total {
		t.began = sample{offset: e.Offset, total: t.total}
	}
	if t.total += int64(len(e.Record)); e.Record.More() {
		return
	}
	last := t.samples[len(t.samples)-1]
	step := (last.total - t.samples[0].total) / samplesPerTally
	if t.total-t.began.total > step { // Such a write must not seem to lie among the offsets before it.
		t.addSample(t.ended, e, floor)
		t.addSample(t.began, e, floor)
		last = t.began
	}
	if t.ended = (sample{offset: e.Offset + 1, total: t.total, grain: t.began.total - last.total}); t.total-last.total > step {
		t.addSample(t.ended, e, floor)
	}
}

// addSample ignores one that is not beyond the last.
func (t *series) addSample(at sample, latest record.Entry, floor record.Offset) {
	if at.offset <= t.samples[len(t.samples)-1].offset {
		return
	}
	at.unixMs = latest.Record.Fields().Time()
	t.samples = append(t.samples[max(t.after(floor)-1, 0):], at)
	if len(t.samples) > 4*samplesPerTally {
		least, kept := (t.total-t.samples[0].total)/samplesPerTally, t.samples[:1]
		for i := 1; i < len(t.samples); i++ {
			if last := kept[len(kept)-1]; i == len(t.samples)-1 || t.samples[i+1].total-last.total > least {
				kept = append(kept, t.samples[i])
			} else {
				t.samples[i+1].grain += t.samples[i].total - last.total
			}
		}
		t.samples = kept
	}
}

// after returns the place of the first sample above an offset.
func (t *series) after(offset record.Offset) int {
	return sort.Search(len(t.samples), func(i int) bool { return t.samples[i].offset > offset })
}

// from estimates the bytes from an offset on.
func (t *series) from(offset record.Offset) uint64 {
	i := t.after(offset)
	low, high := t.samples[max(i-1, 0)], t.ended
	if i < len(t.samples) {
		high = t.samples[i]
	}
	if offset >= high.offset {
		low = high
	} else if i > 0 {
		low.total += int64(float64(high.total-low.total) * float64(offset-low.offset) / float64(high.offset-low.offset))
	}
	return uint64(t.total - low.total)
}

// all returns the samples, with one at the end of the latest whole write.
func (t *series) all() []sample {
	if t.ended.offset <= t.samples[len(t.samples)-1].offset {
		return t.samples
	}
	return append(slices.Clip(t.samples), t.ended)
}

// replaceBelow takes other samples for all that the series had counted when it came to end. It keeps the slice.
func (t *series) replaceBelow(end sample, samples []sample) {
	shift := end.total - samples[len(samples)-1].total
	for i := range samples {
		samples[i].total += shift
	}
	if samples[len(samples)-1].offset < end.offset {
		samples = append(samples, end)
	}
	t.samples = append(samples, t.samples[t.after(end.offset):]...)
}

// A Cut is an offset that divides no write, with exactly how many bytes of a namespace's events lie from there on.
type Cut struct {
	Offset record.Offset
	Bytes  uint64
	// UnixMs is no earlier than the time of any event before it, or 0 if that is unknown.
	UnixMs int64
}

// cuts returns those in a range, for the events in it. Each has fewer bytes than the one before, and the last has none.
// fine is unset if they are too far apart for what is left, since they were taken when there was much more.
func (t *series) cuts(r record.Range) (cuts []Cut, fine bool) {
	within := slices.DeleteFunc(slices.Clone(t.all()), func(at sample) bool { return at.offset < r.From || at.offset > r.To })
	var grain int64
	for i, at := range within {
		if at.offset > r.From {
			grain = max(grain, at.grain)
		}
		if i == 0 || at.total > within[i-1].total {
			cuts = append(cuts, Cut{at.offset, uint64(within[len(within)-1].total - at.total), at.unixMs})
		}
	}
	return cuts, len(cuts) == 0 || grain <= 2*(t.total-within[0].total)/samplesPerTally
}
