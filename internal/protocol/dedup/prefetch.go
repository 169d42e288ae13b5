package dedup

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/reuse"
)

// This file asks for the memory that the package's other files are about to need. See package prefetch.

// PrefetchProducer asks for what the table has of a producer.
func (t *Table) PrefetchProducer(q *prefetch.Queue, id uint64) {
	if t.producers.byID.Prefetch(id); t.producers.writes > t.producers.byID.Len() {
		prefetch.Later(q, &t.producers, (*producers).prefetchPipeline, id)
	}
}

func (t *producers) prefetchPipeline(q *prefetch.Queue, id uint64) {
	if p := t.byID.Get(id); p != nil && p.pipeline != 0 {
		prefetch.Visit(q, &t.pipelines[p.pipeline-1], prefetchEnds, 0)
	}
}

func prefetchEnds(writes *reuse.Queue[pastWrite], _ *prefetch.Queue, _ uint64) {
	if prefetch.Value(writes.Vacancy()); writes.Len() > 0 {
		prefetch.Value(writes.At(0))
	}
}

// PrefetchWrite asks for what it takes to admit and number a producer's write. The Table must have been asked for.
func (w *Writer) PrefetchWrite(_ *prefetch.Queue, producer uint64) {
	w.producers.byID.Prefetch(producer)
	w.active.byID.Prefetch(producer)
	prefetch.Value(w.pending.Vacancy())
}

// PrefetchSettling asks for what it takes to answer so many of the oldest pending writes.
func (w *Writer) PrefetchSettling(q *prefetch.Queue, writes uint64) {
	n := min(int(writes), w.pending.Len())
	for i := range n {
		prefetch.Value(w.pending.At(i))
	}
	prefetch.Later(q, w, (*Writer).prefetchCallers, uint64(n))
}

func (w *Writer) prefetchCallers(q *prefetch.Queue, writes uint64) {
	var last uint64
	for i := range int(writes) {
		if p := w.pending.At(i); p.producer != last {
			last = p.producer
			w.active.byID.Prefetch(p.producer)
			if caller, ok := p.reply.To.(prefetch.Target); ok {
				caller.Prefetch(q)
			}
		}
	}
}
