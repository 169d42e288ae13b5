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

// prefetchedWrites is how many of one shard's pending writes are asked for at a time.
const prefetchedWrites = 32

// PrefetchFolding asks for what Folded needs for so many records.
func (w *Writer) PrefetchFolding(q *prefetch.Queue, records uint64) {
	end := min(w.folded+int(records), w.pending.Len())
	first, second := w.pending.Parts(w.folded, end)
	prefetch.Slice(first)
	prefetch.Slice(second)
	prefetch.Later(q, w, (*Writer).prefetchActive, uint64(end))
}

func (w *Writer) prefetchActive(_ *prefetch.Queue, end uint64) {
	var last uint64
	for i := w.folded; i < int(end); i++ {
		if p := w.pending.At(i); p.producer != last {
			last = p.producer
			w.active.byID.Prefetch(p.producer)
		}
	}
}

// PrefetchAnswering asks for what AnswerFolded needs first.
func (w *Writer) PrefetchAnswering(q *prefetch.Queue, _ uint64) {
	for i := range min(w.folded, prefetchedWrites) {
		prefetch.Value(w.pending.At(i))
	}
	prefetch.Later(q, w, (*Writer).prefetchCallers, 0)
}

func (w *Writer) prefetchCallers(q *prefetch.Queue, _ uint64) {
	var last uint64
	for i := range min(w.folded, prefetchedWrites) {
		if p := w.pending.At(i); p.producer != last {
			last = p.producer
			if caller, ok := p.reply.To.(prefetch.Target); ok {
				caller.Prefetch(q)
			}
		}
	}
}
