package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A Replica takes its epoch's records only under this boot, so a restart seals it.
type Replica struct {
	Node NodeID `cbor:"1,keyasint"`
	Boot Boot   `cbor:"2,keyasint"`
}

// A Segment is the records of one epoch. It is closed once another follows it,
// and then ends where that one starts.
type Segment struct {
	Epoch record.Epoch  `cbor:"1,keyasint"`
	Start record.Offset `cbor:"2,keyasint"`
	// Replicas has the writer first. Only epoch 0 has none.
	Replicas []Replica `cbor:"3,keyasint"`
	// WriterAddr outlives the writer's membership, for the answers to retries.
	WriterAddr string `cbor:"4,keyasint"`
	Reason     Reason `cbor:"6,keyasint,omitempty"`
}

// Writer returns the segment's writer, or zero in epoch 0.
func (s Segment) Writer() Replica {
	if len(s.Replicas) == 0 {
		return Replica{}
	}
	return s.Replicas[0]
}

// On returns the segment's replica on a node, under whichever boot.
func (s Segment) On(node NodeID) (Replica, bool) {
	for _, r := range s.Replicas {
		if r.Node == node {
			return r, true
		}
	}
	return Replica{}, false
}

// A Shard is the map's entry for one shard.
type Shard struct {
	// Past has the segments before Segments that hold retained records: see past.go.
	Past []*Block `cbor:"9,keyasint,omitempty"`
	// Segments has the newest few, in order, and is never empty. The last is open.
	Segments []Segment `cbor:"1,keyasint"`
	// Homes keep the shard's history. The first is its writer when all is well.
	Homes []NodeID `cbor:"2,keyasint"`
	// Usual is what Homes will be again once no member is away, or nil if it is that now.
	Usual []NodeID `cbor:"30,keyasint,omitempty"`

	// Horizon is where the retained log begins: the lower of Aged and Saved.
	Horizon record.Offset `cbor:"3,keyasint,omitempty"`
	// Aged is where the records begin that retention still wants.
	Aged record.Offset `cbor:"4,keyasint,omitempty"`
	// Saved is an offset that the checkpoints of two replicas have reached.
	Saved record.Offset `cbor:"5,keyasint,omitempty"`
	Marks []Mark        `cbor:"6,keyasint,omitempty"`

	// Lost is what an operator has given up, every copy being gone.
	Lost record.Ranges `cbor:"7,keyasint,omitempty"`
	// Abandoned is an epoch that an operator lets close though its end can't be known.
	Abandoned record.Epoch `cbor:"8,keyasint,omitempty"`
}

// Open returns the open segment.
func (s *Shard) Open() Segment { return s.Segments[len(s.Segments)-1] }

// usualHomes returns the homes that the shard has when no member is away.
func (s *Shard) usualHomes() []NodeID {
	if s.Usual != nil {
		return s.Usual
	}
	return s.Homes
}

// IsTemporaryHome reports whether node is a home only while another member is away.
func (s *Shard) IsTemporaryHome(node NodeID) bool {
	return slices.Contains(s.Homes, node) && !slices.Contains(s.usualHomes(), node)
}

// AwaitsReturnOf reports whether node will be a home again once it is no longer away.
func (s *Shard) AwaitsReturnOf(node NodeID) bool {
	return slices.Contains(s.Usual, node) && !slices.Contains(s.Homes, node)
}

// IsAbandoned reports whether an operator lets the open epoch end on a guess.
func (s *Shard) IsAbandoned() bool { return s.Abandoned != 0 && s.Abandoned == s.Open().Epoch }

// NoEnd is where the open segment ends.
const NoEnd = ^record.Offset(0)

// span returns the offsets of the i-th of Segments.
func (s *Shard) span(i int) record.Range {
	if i == len(s.Segments)-1 {
		return record.Range{From: s.Segments[i].Start, To: NoEnd}
	}
	return record.Range{From: s.Segments[i].Start, To: s.Segments[i+1].Start}
}

// Locate returns the epoch and span of the segment with an offset at or above the horizon.
// For an offset before all segments, it returns the first.
func (s *Shard) Locate(offset record.Offset) (record.Epoch, record.Range) {
	for segment, span := range s.Backward(offset) {
		return segment.Epoch, span
	}
	if len(s.Past) > 0 {
		return s.Locate(s.Past[0].Range.From)
	}
	return s.Segments[0].Epoch, s.span(0)
}

// Segment returns an epoch's segment and span, unless it has been pruned.
func (s *Shard) Segment(epoch record.Epoch) (Segment, record.Range, bool) {
	for segment, span := range s.downTo(epoch) {
		if segment.Epoch == epoch {
			return segment, span, true
		}
		if segment.Epoch < epoch {
			break
		}
	}
	return Segment{}, record.Range{}, false
}

// StartAfter returns where the first segment after an epoch begins, or NoEnd if there is none.
func (s *Shard) StartAfter(epoch record.Epoch) record.Offset {
	start := NoEnd
	for segment := range s.downTo(epoch) {
		if segment.Epoch <= epoch {
			break
		}
		start = segment.Start
	}
	return start
}
