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
// and then ends at that one's PreviousEnd.
type Segment struct {
	Epoch record.Epoch  `cbor:"1,keyasint"`
	Start record.Offset `cbor:"2,keyasint"`
	// Replicas has the writer first. Only epoch 0 has none, those that a recovery has found, and those of skipped offsets.
	Replicas []Replica `cbor:"3,keyasint"`
	// WriterAddr outlives the writer's membership, for the answers to retries.
	WriterAddr string `cbor:"4,keyasint"`
	Reason     Reason `cbor:"6,keyasint,omitempty"`
	// Skipped is how many offsets just before Start never had records. It needs api.ClusterVersion4: see skips.go.
	Skipped record.Offset `cbor:"19,keyasint,omitempty"`
}

// PreviousEnd returns where the segment before this one ends.
func (s Segment) PreviousEnd() record.Offset { return s.Start - s.Skipped }

// Skip returns the offsets between the two.
func (s Segment) Skip() record.Range { return record.Range{From: s.PreviousEnd(), To: s.Start} }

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
	// Epochs is never empty, and ends with the open segment. It forgets the old
	// ones once every home has them in a checkpoint: see epochs.go and forget.go.
	Epochs
	// Homes keep the shard's history. The first is its writer when all is well.
	Homes []NodeID `cbor:"2,keyasint"`
	// Usual is what Homes will be again once no member is away or awaits its successor, or nil if it is that now.
	Usual []NodeID `cbor:"30,keyasint,omitempty"`
	// Planned is the segment that will follow the open one, but for its Start, or nil. See handover.go.
	Planned *Segment `cbor:"10,keyasint,omitempty"`
	// MovesSincePlan counts the latest histories that began with a move, and inherited Planned. It needs api.ClusterVersionCertain.
	MovesSincePlan int `cbor:"204,keyasint,omitempty"`

	// Horizon is where the retained log begins: the lowest of its Floors, none of which is above Saved.
	Horizon record.Offset `cbor:"3,keyasint,omitempty"`
	// Aged is where the records begin that retention still wants. Once the map has a table of
	// namespaces, AgedBy has that for each of them, and Aged is the highest.
	Aged   record.Offset   `cbor:"4,keyasint,omitempty"`
	AgedBy []record.Offset `cbor:"131,keyasint,omitempty"`
	floors record.Floors
	// PendingTrims has at most one for each namespace. It needs api.ClusterVersion4: see quotatrims.go.
	PendingTrims []PendingTrim `cbor:"138,keyasint,omitempty"`
	// Shortened is set while Aged is where a limit on retained bytes has put it, ahead of the retention.
	Shortened bool `cbor:"130,keyasint,omitempty"`
	// Remembered says where the stubs below the horizon begin. It is nil in the first cluster version. See heads.go.
	Remembered *Remembered `cbor:"40,keyasint,omitempty"`
	// Purged is the offset below which the records of trims and deletions take effect on the disks. It is at most Saved.
	Purged record.Offset `cbor:"41,keyasint,omitempty"`
	// TrimsFrom is the offset from which a trim's record lasts as long as its events could. The state below StateLostTo
	// has been given up, though its records have not. Both need api.ClusterVersionCertain. See remake.go.
	TrimsFrom   record.Offset `cbor:"114,keyasint,omitempty"`
	StateLostTo record.Offset `cbor:"115,keyasint,omitempty"`
	// Saved is an offset that the checkpoints of two replicas have reached.
	Saved record.Offset `cbor:"5,keyasint,omitempty"`
	Marks []Mark        `cbor:"6,keyasint,omitempty"`

	// Lost is what an operator has given up, every copy being gone.
	Lost record.Ranges `cbor:"7,keyasint,omitempty"`
	// Skipped is the part of Lost that never had records, since the floor was raised over it. Readers pass it in silence.
	// SkipTo is where the next epoch must begin at the earliest, or 0. See floor.go.
	Skipped record.Ranges `cbor:"202,keyasint,omitempty"`
	SkipTo  record.Offset `cbor:"203,keyasint,omitempty"`
	// Inherited is the part of Lost that never had records either, but stands for a loss in the cluster that this one was
	// restored from. SkipInherits says that the next skip is such a one. Both need api.ClusterVersionCertain.
	Inherited    record.Ranges `cbor:"157,keyasint,omitempty"`
	SkipInherits bool          `cbor:"158,keyasint,omitempty"`
	// SkipToEpoch is one that the next unplanned epoch must exceed, or 0. WillLeap says that the skip is then one of the Leaps. See leaps.go.
	SkipToEpoch record.Epoch `cbor:"211,keyasint,omitempty"`
	WillLeap    bool         `cbor:"212,keyasint,omitempty"`
	Leaps       []Leap       `cbor:"213,keyasint,omitempty"`
	// Lead is how far the cluster's offsets have been ahead of the clock. It needs api.ClusterVersion4: see lead.go.
	Lead record.Offset `cbor:"270,keyasint,omitempty"`
	// Abandoned is an epoch that an operator lets close though its end can't be known.
	Abandoned record.Epoch `cbor:"8,keyasint,omitempty"`
	// RebuiltIn is the epoch that was open when the map was last rebuilt. The lost store may have closed it.
	RebuiltIn record.Epoch `cbor:"31,keyasint,omitempty"`
	// Found is what the members' disks then held of that epoch and later ones, until it is closed. See found.go.
	Found []record.Stretch `cbor:"34,keyasint,omitempty"`
	// FoundSkips says that each of those epochs began with a skip. It needs api.ClusterVersion4.
	FoundSkips bool `cbor:"271,keyasint,omitempty"`
	// Unsure is the records of such epochs that were not known to be committed. They may have been
	// acknowledged, so they are kept. Or a forgotten close dropped them, and other writes had their offsets.
	Unsure record.Ranges `cbor:"32,keyasint,omitempty"`
	// RestoredUnsure is where a restore has put the values that its backup called unsure. It needs api.ClusterVersionCertain.
	RestoredUnsure record.Range `cbor:"222,keyasint,omitzero"`
	// Branches has a range for each of the map's Histories, once the epoch that was open when that began has
	// closed. The offsets below From are as in the parent, and the history's own begin at To.
	Branches []record.Range `cbor:"200,keyasint,omitempty"`
	// Fork is the last time that the shard's state went on without lost records, if it ever did.
	Fork Fork `cbor:"33,keyasint,omitzero"`
	// Doubts is what the forks have left open, and GivenUp says what the next will, or is nil. See doubt.go.
	Doubts  Doubts   `cbor:"210,keyasint,omitzero"`
	GivenUp *GivenUp `cbor:"220,keyasint,omitzero"`
	// Archive says which records are in the bucket, and which only there. See archive.go.
	Archive Archive `cbor:"230,keyasint,omitzero"`
}

// Open returns the open segment.
func (s *Shard) Open() Segment { return s.Segments[len(s.Segments)-1] }

// ReplayFrom returns the first offset that can be read with the map alone. A replica
// whose state is below it needs a newer checkpoint.
func (s *Shard) ReplayFrom() record.Offset { return max(s.WholeFrom(), s.Start()) }

// HasLoss reports whether any offset of a range was given up, and not just skipped.
func (s *Shard) HasLoss(r record.Range) bool {
	return slices.ContainsFunc(s.Skipped.Gaps(r), s.Lost.Overlaps)
}

// LostOrUnsure returns both kinds of offset as one set. A loss follows each range that is unsure.
func (s *Shard) LostOrUnsure() record.Ranges {
	return s.Lost.Union(s.Unsure)
}

// UnsureValues has the offset before the revision of each value that an unsure record wrote, here or before a restore.
// Such a revision is where that loss ended, before any later one adjoined it.
func (s *Shard) UnsureValues() record.Ranges {
	offsets, both := record.Ranges{}.Add(s.RestoredUnsure), s.LostOrUnsure()
	for _, r := range s.Unsure {
		after := record.Range{From: r.To, To: both.Reach(r.From)}
		for _, lost := range s.Lost {
			offsets = offsets.Add(lost.Within(after))
		}
	}
	return offsets
}

// IsUnsureRevision reports whether a value with a revision is one of those.
func (s *Shard) IsUnsureRevision(revision record.Offset) bool {
	return (record.Ranges{s.RestoredUnsure}.Has(revision-1) || s.Lost.Has(revision-1)) && s.UnsureValues().Has(revision-1)
}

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
