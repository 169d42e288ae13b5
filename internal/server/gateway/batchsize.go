package gateway

import "time"

const (
	// A caller that acknowledges a full batch within quickBatch could do twice as many events before it has to report.
	quickBatch = 50 * time.Millisecond
	// After so many slower ones a larger batch is tried all the same, since the link may be what is slow.
	slowBatchesBeforeGrowth = 32
)

// A batchSize is how many events a member's next batch may have. A caller reports its progress by giving the rest of a
// batch back, and those events must then be fetched from their writer again. So its batches shrink to what it gets done.
type batchSize struct {
	// events is 0 until the caller has given part of a batch back.
	events, slowBatches int
}

type sentBatch struct {
	events int
	at     time.Time
}

func (s *batchSize) within(limit int) int {
	if s.events == 0 {
		return limit
	}
	s.events = min(s.events, limit)
	return s.events
}

func (s *batchSize) givenBack(handled int) {
	if handled > 0 {
		*s = batchSize{events: handled}
	}
}

func (s *batchSize) acknowledged(events int, took time.Duration) {
	if s.events == 0 || events < s.events {
		return
	}
	if s.slowBatches++; took < quickBatch || s.slowBatches >= slowBatchesBeforeGrowth {
		*s = batchSize{events: 2 * s.events}
	}
}
