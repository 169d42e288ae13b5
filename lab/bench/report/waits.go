package report

import (
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

const neverMicros = NeverMs * 1000

// A histogram holds waits to three digits. Its zero value is empty and small.
type histogram struct {
	counts  *hdr.Histogram
	longest int64
}

func (h *histogram) add(wait time.Duration) {
	if h.counts == nil {
		h.counts = hdr.New(1, neverMicros, 3)
	}
	micros := inMicros(wait)
	_ = h.counts.RecordValue(micros) // It is in range.
	h.longest = max(h.longest, micros)
}

func inMicros(wait time.Duration) int64 { return min(max(wait.Microseconds(), 0), neverMicros) }

func (h *histogram) percentileMs(percent float64) float64 {
	if h.counts == nil {
		return 0
	}
	return float64(min(h.counts.ValueAtPercentile(percent), h.longest)) / 1000
}

func (h *histogram) longestMs() float64 { return float64(h.longest) / 1000 }

// The kinds of wait.
const (
	appendWait = iota
	deliveryWait
	registryDeliveryWait
	renewWait
	discoverWait
	replayWait
	firstStepWait
	stepWait
	waitKinds
)

// waits are those of one stretch of the run.
type waits [waitKinds]histogram

func (w *waits) p99s() P99s {
	p99 := func(kind int) float64 { return w[kind].percentileMs(99) }
	return P99s{
		p99(appendWait), p99(deliveryWait), p99(registryDeliveryWait), p99(renewWait), p99(discoverWait), p99(replayWait),
		p99(firstStepWait), p99(stepWait),
	}
}

func (w *waits) longestDeliveryMs() float64 {
	return max(w[deliveryWait].longestMs(), w[registryDeliveryWait].longestMs())
}

// The parts of an append's wait. See Parts.
const (
	generatorPart = iota
	clientPart
	nodePart
	partKinds
)

// parts are those of one stretch of the run.
type parts [partKinds]histogram

func (p *parts) p99s() Parts {
	return Parts{p[generatorPart].percentileMs(99), p[clientPart].percentileMs(99), p[nodePart].percentileMs(99)}
}

func milliseconds(d time.Duration) float64 { return min(float64(d.Microseconds())/1000, NeverMs) }

func megabytes(bytes uint64) float64 { return math.Round(float64(bytes) / 1e6) }

// ratio is a/b to three decimals, or 0 if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a/b*1000) / 1000
}
