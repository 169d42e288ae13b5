package logfile

import (
	"hash/crc32"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A Segment names the records of one epoch of a shard.
type Segment struct {
	Shard record.ShardID
	Epoch record.Epoch
}

// A Span is consecutive records of a segment that lie, scattered, in one file.
// A file usually has one span for each shard. It has more where runs overlapped
// or left a gap.
//
// A Span is a snapshot: a copy may be read while its Index goes on growing.
type Span struct {
	Segment
	record.Range
	// Bytes is the size of the records.
	Bytes uint32

	// slots has one slot for each record, until the span is saved in a sidecar.
	slots []slot
	// From then on, Tables is where they are in the sidecar, and Seed is that of their checksums.
	Tables, Seed uint32
}

// Saved reports whether reading the span needs the file's sidecar.
func (s Span) Saved() bool { return s.slots == nil }

func (s Span) count() int { return int(s.To - s.From) }

// A location is where a record is in its file. The checksum lets one record be
// served without reading the rest of its batch.
type location struct{ pos, size, sum uint32 }

// A slot has no pointers, so the collector never looks inside an index.
type slot struct {
	location
	key uint32
}

// A record's key is a hash of its name, in the lower half of the key space for
// an event and the upper half for a change. So every filter is a range of keys.
const changeKeys = 1 << 31

func keyOf(r record.Record) uint32 {
	key := uint32(xxhash.Sum64(r.Name())) &^ changeKeys
	if r.Kind().IsChange() {
		key |= changeKeys
	}
	return key
}

// keysOf returns the first and last key that a record matching f can have.
func keysOf(f record.Filter) (first, last uint32) {
	key := uint32(xxhash.Sum64String(f.Name)) &^ changeKeys
	switch f.Class {
	case record.Stream, record.State:
		return key, key
	case record.Streams, record.StatePrefix:
		return 0, changeKeys - 1
	case record.Service:
		return key | changeKeys, key | changeKeys
	default:
		return changeKeys, math.MaxUint32
	}
}

// An Index is the spans of one file. The zero Index is empty.
type Index struct {
	Extent
	Spans []Span
	// latest is the span that each segment's last record went to.
	latest map[Segment]int
	// hints has, by shard, the last answer from latest. The map has left the CPU's cache by the next batch.
	hints [256]int32
	// expected has, by shard, the room that its next new span gets.
	expected map[record.ShardID]int
}

// Next returns an empty Index for the file after x's. It expects each shard to have about as many records again,
// since growing the spans step by step would make three times the garbage, and copy them while a batch waits.
func (x *Index) Next() *Index {
	next := &Index{expected: make(map[record.ShardID]int)}
	for _, s := range x.Spans {
		next.expected[s.Shard] += s.count() + s.count()/8
	}
	return next
}

// Add indexes the file's next batch. It appends to grown the place in Spans of
// each span that grew, perhaps more than once, and returns the result.
func (x *Index) Add(b Batch, grown []int) []int {
	i := -1
	ok := b.Walk(func(shard record.ShardID, e record.Entry, pos int64) {
		segment := Segment{shard, e.Epoch}
		if i < 0 || x.Spans[i].Segment != segment || x.Spans[i].To != e.Offset {
			i = x.spanEndingAt(segment, e.Offset)
			grown = append(grown, i)
		}
		s := &x.Spans[i]
		at := location{uint32(pos), uint32(len(e.Record)), crc32.Checksum(e.Record, castagnoli)}
		s.slots = append(s.slots, slot{at, keyOf(e.Record)})
		s.To++
		s.Bytes += at.size
	})
	if !ok {
		panic("logfile: a malformed record was appended")
	}
	x.Extent.add(b)
	return grown
}

// spanEndingAt finds or starts the span that a record at offset would extend.
func (x *Index) spanEndingAt(segment Segment, offset record.Offset) int {
	hint := &x.hints[int(segment.Shard)%len(x.hints)]
	if i := int(*hint); i < len(x.Spans) && x.Spans[i].Segment == segment && x.Spans[i].To == offset {
		return i
	}
	if i, ok := x.latest[segment]; ok && x.Spans[i].To == offset {
		*hint = int32(i)
		return i
	}
	if x.latest == nil {
		x.latest = make(map[Segment]int)
	}
	x.latest[segment], *hint = len(x.Spans), int32(len(x.Spans))
	x.Spans = append(x.Spans, Span{Segment: segment, Range: record.Range{From: offset, To: offset}, slots: make([]slot, 0, x.expected[segment.Shard])})
	delete(x.expected, segment.Shard)
	return len(x.Spans) - 1
}
