package shardmap

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// blockSegments is how many segments fill a block. Finding one means unpacking them all.
const blockSegments = 128

// A Block is a run of closed segments that hold records. It is never modified.
type Block struct {
	// First and Last are the epochs at its two ends, and Range is the offsets of them all, with their skips.
	First, Last record.Epoch
	Range       record.Range
	Count       int
	// Writers has a segment for each writer, with only that replica and its address.
	Writers []Segment
	// Packed has three varints for each segment: how far its epoch is past the one before,
	// how many offsets it has, and its place in Writers joined with its Reason.
	// A skip comes before its segment, as three more: 0, how many offsets it has, and skipMark.
	Packed []byte
}

const (
	reasonBits = 5
	// skipMark is a Reason that no segment has.
	skipMark = 1<<reasonBits - 1
)

// with returns a block that has one more segment, whose skip begins where b ends.
func (b Block) with(segment Segment, span record.Range) *Block {
	if b.Count == 0 {
		b.First, b.Last, b.Range.From = segment.Epoch, segment.Epoch, span.From-segment.Skipped
	}
	writer := slices.IndexFunc(b.Writers, func(w Segment) bool { return w.Writer() == segment.Writer() })
	if writer < 0 {
		writer = len(b.Writers)
		b.Writers = append(slices.Clip(b.Writers), Segment{Replicas: []Replica{segment.Writer()}, WriterAddr: segment.WriterAddr})
	}
	var packed []byte
	if segment.Skipped > 0 {
		packed = appendNumbers(packed, 0, uint64(segment.Skipped), skipMark)
	}
	packed = appendNumbers(packed, uint64(segment.Epoch-b.Last), uint64(span.To-span.From), uint64(writer)<<reasonBits|uint64(segment.Reason))
	b.Packed = slices.Concat(b.Packed, packed)
	b.Last, b.Range.To, b.Count = segment.Epoch, span.To, b.Count+1
	return &b
}

// MarshalBinary is how the codec writes a block. It is smaller and faster than going by reflection.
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
	skipped         record.Offset
	writerAndReason uint64
}

// unpack appends the block's segments to dst, in order. It stops at any that is malformed.
func (b *Block) unpack(dst []packedSegment) []packedSegment {
	epoch, start, rest := b.First, b.Range.From, b.Packed
	var skipped record.Offset
	for len(rest) > 0 {
		var numbers [3]uint64
		var ok bool
		rest, ok = cutNumbers(rest, numbers[:])
		if !ok || numbers[2]>>reasonBits >= uint64(len(b.Writers)) {
			return dst
		}
		end := start + record.Offset(numbers[1])
		epoch += record.Epoch(numbers[0])
		if numbers[2] == skipMark {
			skipped = end - start
		} else {
			dst = append(dst, packedSegment{epoch, record.Range{From: start, To: end}, skipped, numbers[2]})
			skipped = 0
		}
		start = end
	}
	return dst
}
