package quota

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// samplesPerSweep is about how many appends are looked at in a sweep. Below that rate all are.
	samplesPerSweep = 256
	// A window has hotSets sets of hotWays counters, and a stream's hash picks its set.
	hotSets, hotWays = 32, 4
)

// HotStreams finds a writer's busiest streams in fixed memory, with the Misra-Gries algorithm over
// a sample of its appends. A stream with over a hundredth of the writer's load is found as a rule.
type HotStreams struct {
	// skip counts down to the next sample. Each sample stands for stride appends.
	skip, stride int
	// seen estimates the appends of this sweep, and samples counts those that were looked at.
	seen, samples int
	random        uint64
	// Rates are over the current window and the one before it.
	current, previous *hotWindow
}

type hotWindow struct {
	began time.Duration
	sets  [hotSets][hotWays]hotCounter
}

type hotCounter struct {
	hash uint64
	// weight falls when other streams want the counter, which is free at 0.
	weight, events, bytes int
	length                uint8
	name                  [api.MaxNameBytes]byte
}

func (h *HotStreams) note(stream string, events, bytes int) {
	if h.skip--; h.skip < 0 {
		h.sample(stream, events, bytes)
	}
}

func (h *HotStreams) sample(stream string, events, bytes int) {
	if h.current == nil {
		return
	}
	h.current.add(stream, events*h.stride, bytes*h.stride)
	if h.seen, h.samples = h.seen+h.stride, h.samples+1; h.samples%(2*samplesPerSweep) == 0 {
		h.stride *= 2
	}
	// The gap is random, or a client that writes its streams in turn could always have the same one picked.
	h.random = h.random*6364136223846793005 + 1442695040888963407
	h.skip = int(h.random>>33) % (2*h.stride - 1)
}

func (w *hotWindow) add(stream string, events, bytes int) {
	hash, weight := xxhash.Sum64String(stream), int(api.StreamLoad(float64(events), float64(bytes)))
	set := &w.sets[hash>>32%hotSets] // The low bits have picked the shard, and so the writer.
	lightest := &set[0]
	for i := range set {
		c := &set[i]
		if c.hash == hash {
			c.weight, c.events, c.bytes = c.weight+weight, c.events+events, c.bytes+bytes
			return
		}
		if c.weight < lightest.weight {
			lightest = c
		}
	}
	spent := min(weight, lightest.weight)
	for i := range set {
		set[i].weight -= spent
	}
	if c := lightest; spent < weight {
		c.hash, c.weight, c.events, c.bytes, c.length = hash, weight-spent, events, bytes, uint8(copy(c.name[:], stream))
	}
}

func (h *HotStreams) sweep(now time.Duration) {
	h.stride, h.seen, h.samples = h.seen/samplesPerSweep+1, 0, 0
	h.skip %= h.stride
	if h.current == nil {
		h.current, h.previous = &hotWindow{began: now}, &hotWindow{began: now}
	} else if now-h.current.began >= timing.HotStreamsWindow {
		h.current, h.previous = h.previous, h.current
		*h.current = hotWindow{began: now}
	}
}

// Busiest returns up to api.MaxHotStreams, busiest first.
func (h *HotStreams) Busiest(now time.Duration) []*api.HotStream {
	if h.current == nil {
		return nil
	}
	var streams []*api.HotStream
	seconds := cmp.Or((now - h.previous.began).Seconds(), 1)
	for _, w := range []*hotWindow{h.previous, h.current} {
		for set := range w.sets {
			for c := range slices.Values(w.sets[set][:]) {
				if c.events > 0 {
					streams = append(streams, &api.HotStream{
						Stream: string(c.name[:c.length]), EventsPerSecond: float64(c.events) / seconds, BytesPerSecond: float64(c.bytes) / seconds,
					})
				}
			}
		}
	}
	return api.Busiest(streams)
}
