package shardmap

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A noisy cluster can close thousands of epochs in each shard before retention removes
// the first. Only two things about such an epoch still matter. Its number and its end say
// which records on a disk are committed, and its writer is named in the answer to a retry.
// So all but the newest segments are packed into a few bytes each, in blocks that maps share.

// blockSegments is how many segments fill a block. Finding one means unpacking them all.
const blockSegments = 128

// A Block is a run of closed segments that hold records. It is never modified.
type Block struct {
	// First and Last are the epochs at its two ends, and Range is the offsets of them all.
	First, Last record.Epoch
	Range       record.Range
	Count       int
	// Writers has a segment for each writer, with only that replica and its address.
	Writers []Segment
	// Packed has three varints for each segment: how far its epoch is past the one before,
	// how many offsets it has, and its place in Writers joined with its Reason.
	Packed []byte
}

const reasonBits = 5

// with returns a block that has one more segment, which begins where b ends.
func (b Block) with(segment Segment, span record.Range) *Block {
	if b.Count == 0 {
		b.First, b.Last, b.Range.From = segment.Epoch, segment.Epoch, span.From
	}
	writer := slices.IndexFunc(b.Writers, func(w Segment) bool { return w.Writer() == segment.Writer() })
	if writer < 0 {
		writer = len(b.Writers)
		b.Writers = append(slices.Clip(b.Writers), Segment{Replicas: []Replica{segment.Writer()}, WriterAddr: segment.WriterAddr})
	}
	packed := appendNumbers(nil, uint64(segment.Epoch-b.Last), uint64(span.To-span.From), uint64(writer)<<reasonBits|uint64(segment.Reason))
	b.Packed = slices.Concat(b.Packed, packed)
	b.Last, b.Range.To, b.Count = segment.Epoch, span.To, b.Count+1
	return &b
}

// MarshalBinary is how the codec writes a block. A large map has thousands, and going
// through them by reflection would take a good part of the time that a node may be silent.
func (b *Block) MarshalBinary() ([]byte, error) {
	data := appendNumbers(make([]byte, 0, b.roughBytes()),
		uint64(b.First), uint64(b.Last), uint64(b.Range.From), uint64(b.Range.To), uint64(b.Count), uint64(len(b.Writers)))
	for _, w := range b.Writers {
		data = appendNumbers(data, uint64(w.Writer().Node), uint64(w.Writer().Boot), uint64(len(w.WriterAddr)))
		data = append(data, w.WriterAddr...)
	}
	return append(data, b.Packed...), nil
}

func (b *Block) roughBytes() int { return 32 + 48*len(b.Writers) + len(b.Packed) }

var errMalformedBlock = errors.New("malformed block of segments")

// UnmarshalBinary reads what MarshalBinary wrote.
func (b *Block) UnmarshalBinary(data []byte) error {
	var head [6]uint64
	data, ok := cutNumbers(data, head[:])
	if !ok || head[5] > blockSegments {
		return errMalformedBlock
	}
	*b = Block{
		First: record.Epoch(head[0]), Last: record.Epoch(head[1]), Range: record.Range{From: record.Offset(head[2]), To: record.Offset(head[3])},
		Count: int(head[4]), Writers: make([]Segment, head[5]),
	}
	for i := range b.Writers {
		var writer [3]uint64
		data, ok = cutNumbers(data, writer[:])
		if !ok || writer[2] > uint64(len(data)) {
			return errMalformedBlock
		}
		b.Writers[i] = Segment{Replicas: []Replica{{Node: NodeID(writer[0]), Boot: Boot(writer[1])}}, WriterAddr: string(data[:writer[2]])}
		data = data[writer[2]:]
	}
	b.Packed = slices.Clone(data)
	return nil
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		data = binary.AppendUvarint(data, n)
	}
	return data
}

// cutNumbers fills numbers from the varints that data begins with, if it has enough.
func cutNumbers(data []byte, numbers []uint64) (rest []byte, ok bool) {
	for i := range numbers {
		n, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, false
		}
		numbers[i], data = n, data[size:]
	}
	return data, true
}

// A packedSegment is one segment of a block, unpacked.
type packedSegment struct {
	epoch           record.Epoch
	span            record.Range
	writerAndReason uint64
}

// unpack appends the block's segments to dst, in order. It stops at any that is malformed.
func (b *Block) unpack(dst []packedSegment) []packedSegment {
	epoch, start, rest := b.First, b.Range.From, b.Packed
	for len(rest) > 0 {
		var numbers [3]uint64
		var ok bool
		rest, ok = cutNumbers(rest, numbers[:])
		if !ok || numbers[2]>>reasonBits >= uint64(len(b.Writers)) {
			return dst
		}
		end := start + record.Offset(numbers[1])
		epoch += record.Epoch(numbers[0])
		dst, start = append(dst, packedSegment{epoch, record.Range{From: start, To: end}, numbers[2]}), end
	}
	return dst
}

// Backward visits the segments that begin at or below an offset, with their offsets, the
// newest first. Those that are packed have no replica but their writer.
func (s *Shard) Backward(from record.Offset) iter.Seq2[Segment, record.Range] {
	return func(yield func(Segment, record.Range) bool) {
		for i, segment := range slices.Backward(s.Segments) {
			if segment.Start <= from && !yield(segment, s.span(i)) {
				return
			}
		}
		blocks := sort.Search(len(s.Past), func(i int) bool { return s.Past[i].Range.From > from })
		for _, b := range slices.Backward(s.Past[:blocks]) {
			// Outside this loop, or given to slices.Backward, scratch would move to the heap.
			var scratch [blockSegments]packedSegment
			unpacked := b.unpack(scratch[:0])
			for i := len(unpacked) - 1; i >= 0; i-- {
				p := unpacked[i]
				if p.span.From > from {
					continue
				}
				segment := b.Writers[p.writerAndReason>>reasonBits]
				segment.Epoch, segment.Start, segment.Reason = p.epoch, p.span.From, Reason(p.writerAndReason&(1<<reasonBits-1))
				if !yield(segment, p.span) {
					return
				}
			}
		}
	}
}

// downTo is Backward from a segment that is little newer than an epoch, if any is.
func (s *Shard) downTo(epoch record.Epoch) iter.Seq2[Segment, record.Range] {
	newer := sort.Search(len(s.Past), func(i int) bool { return s.Past[i].Last > epoch })
	if newer == len(s.Past) {
		return s.Backward(NoEnd)
	}
	return s.Backward(s.Past[newer].Range.To - 1)
}

// recentSegments are kept whole, even when they hold nothing, for an operator to see.
const recentSegments = 4

// prune packs the segments that are no longer recent, and drops what holds no retained record.
func (s *Shard) prune() {
	s.Past = s.Past[sort.Search(len(s.Past), func(i int) bool { return s.Past[i].Range.To > s.Horizon }):]
	for len(s.Segments) > recentSegments {
		if span := s.span(0); span.To > max(span.From, s.Horizon) {
			s.pack(s.Segments[0], span)
		}
		s.Segments = s.Segments[1:]
	}
}

func (s *Shard) pack(segment Segment, span record.Range) {
	full, last := s.Past, Block{}
	if n := len(s.Past); n > 0 && s.Past[n-1].Count < blockSegments {
		full, last = s.Past[:n-1], *s.Past[n-1]
	}
	s.Past = append(slices.Clip(full), last.with(segment, span))
}
