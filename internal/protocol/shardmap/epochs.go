package shardmap

import (
	"iter"
	"slices"
	"sort"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Epochs says which epoch each of a shard's offsets is in. That is what tells a committed
// record from one that a disk has kept from past its epoch's closed end.
//
// A noisy cluster can close thousands of epochs in each shard before retention removes
// the first. So the map has only the newest. Each replica notes the epoch of every record
// that it applies in an Epochs of its own, the epoch index, which its checkpoints carry.
// Kafka's leader epoch cache is the same idea. A closed end never changes, so any copy is right.
//
// The skip before a segment (skips.go) counts as that segment's, but is no part of its span.
//
// A copy of an Epochs is not affected by changes to the original.
type Epochs struct {
	// Past has the segments before Segments that hold records, packed into a few bytes each.
	Past []*Block `cbor:"9,keyasint,omitempty"`
	// Segments has the newest few, in order. The last has no end.
	Segments []Segment `cbor:"1,keyasint"`
}

// Start returns where the first segment begins, with its skip. There must be one.
func (e *Epochs) Start() record.Offset {
	if len(e.Past) > 0 {
		return e.Past[0].Range.From
	}
	return e.Segments[0].PreviousEnd()
}

// RoughBytes returns about how large the segments are when encoded.
func (e *Epochs) RoughBytes() int {
	const wholeSegment = 128
	size := wholeSegment * len(e.Segments)
	for _, b := range e.Past {
		size += b.roughBytes()
	}
	return size
}

// Add appends a segment, which ends the one before. What lies below horizon may be dropped.
func (e *Epochs) Add(segment Segment, horizon record.Offset) {
	e.Segments = append(slices.Clip(e.Segments), segment)
	e.prune(horizon)
}

// ForgetBelow drops the blocks that end at or below an offset.
func (e *Epochs) ForgetBelow(offset record.Offset) {
	// A copy lets the dropped blocks be freed.
	if n := sort.Search(len(e.Past), func(i int) bool { return e.Past[i].Range.To > offset }); n > 0 {
		e.Past = slices.Clone(e.Past[n:])
	}
}

// NoEnd is where the open segment ends.
const NoEnd = ^record.Offset(0)

// span returns the offsets of the i-th of Segments.
func (e *Epochs) span(i int) record.Range {
	if i == len(e.Segments)-1 {
		return record.Range{From: e.Segments[i].Start, To: NoEnd}
	}
	return record.Range{From: e.Segments[i].Start, To: e.Segments[i+1].PreviousEnd()}
}

// Locate returns the epoch and span of the segment with an offset, unless that is before them all.
// The span begins above an offset that was skipped.
func (e *Epochs) Locate(offset record.Offset) (record.Epoch, record.Range, bool) {
	for segment, span := range e.Backward(offset) {
		return segment.Epoch, span, true
	}
	return 0, record.Range{}, false
}

// SegmentAt returns the segment with an offset in its span or its skip, or zero if that is before them all.
func (e *Epochs) SegmentAt(offset record.Offset) Segment {
	for segment := range e.Backward(offset) {
		return segment
	}
	return Segment{}
}

// Segment returns an epoch's segment and span, unless it has been pruned.
func (e *Epochs) Segment(epoch record.Epoch) (Segment, record.Range, bool) {
	for segment, span := range e.downTo(epoch) {
		if segment.Epoch == epoch {
			return segment, span, true
		}
		if segment.Epoch < epoch {
			break
		}
	}
	return Segment{}, record.Range{}, false
}

// EndOf returns where the segments up to an epoch end, or NoEnd if none follows them.
func (e *Epochs) EndOf(epoch record.Epoch) record.Offset {
	end := NoEnd
	for segment := range e.downTo(epoch) {
		if segment.Epoch <= epoch {
			break
		}
		end = segment.PreviousEnd()
	}
	return end
}

// Backward visits the segments whose skips begin at or below an offset, with their spans, the
// newest first. Those that are packed have no replica but their writer.
func (e *Epochs) Backward(from record.Offset) iter.Seq2[Segment, record.Range] {
	return func(yield func(Segment, record.Range) bool) {
		for i, segment := range slices.Backward(e.Segments) {
			if segment.PreviousEnd() <= from && !yield(segment, e.span(i)) {
				return
			}
		}
		blocks := sort.Search(len(e.Past), func(i int) bool { return e.Past[i].Range.From > from })
		for _, b := range slices.Backward(e.Past[:blocks]) {
			// Outside this loop, or given to slices.Backward, scratch would move to the heap.
			var scratch [blockSegments]packedSegment
			unpacked := b.unpack(scratch[:0])
			for i := len(unpacked) - 1; i >= 0; i-- {
				p := unpacked[i]
				if p.span.From-p.skipped > from {
					continue
				}
				segment := b.Writers[p.writerAndReason>>reasonBits]
				segment.Epoch, segment.Start, segment.Reason = p.epoch, p.span.From, Reason(p.writerAndReason&(1<<reasonBits-1))
				segment.Skipped = p.skipped
				if !yield(segment, p.span) {
					return
				}
			}
		}
	}
}

// downTo is Backward from a segment that is little newer than an epoch, if any is.
func (e *Epochs) downTo(epoch record.Epoch) iter.Seq2[Segment, record.Range] {
	newer := sort.Search(len(e.Past), func(i int) bool { return e.Past[i].Last > epoch })
	if newer == len(e.Past) {
		return e.Backward(NoEnd)
	}
	return e.Backward(e.Past[newer].Range.To - 1)
}

// recentSegments are kept whole, even when they hold nothing, for an operator to see.
const recentSegments = 4

// prune packs the segments that are no longer recent, and drops what holds no retained record.
// An empty segment leaves its skip to the next, so a shard that is never written takes no more room for its epochs.
func (e *Epochs) prune(horizon record.Offset) {
	e.ForgetBelow(horizon)
	for len(e.Segments) > recentSegments {
		oldest, span := e.Segments[0], e.span(0)
		e.Segments = e.Segments[1:]
		if span.To > max(span.From, horizon) {
			e.pack(oldest, span)
		} else if span.From == span.To && oldest.Skipped > 0 {
			e.Segments = slices.Clone(e.Segments)
			e.Segments[0].Skipped += oldest.Skipped
		}
	}
}

func (e *Epochs) pack(segment Segment, span record.Range) {
	full, last := e.Past, Block{}
	if n := len(e.Past); n > 0 && e.Past[n-1].Count < blockSegments {
		full, last = e.Past[:n-1], *e.Past[n-1]
	}
	e.Past = append(slices.Clip(full), last.with(segment, span))
}
