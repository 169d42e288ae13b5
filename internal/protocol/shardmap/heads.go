package shardmap

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Below the horizon the homes keep a stub of each stream's last event (record/removal.go), so that
// a conditional append stays exact. They are kept, copied and read like any other records, down to the base.

// Remembered says how far below the horizon a shard's stubs are kept.
type Remembered struct {
	// From is where they begin, unless the horizon is lower.
	From record.Offset `cbor:"1,keyasint,omitempty"`
	// Next is where the horizon was at some age. From moves there once the time to remember has passed.
	Next Mark `cbor:"2,keyasint"`
	// AcrossSkips says that skipped and inherited offsets, which never had records, don't count as a loss. It needs api.ClusterVersionCertain.
	AcrossSkips bool `cbor:"200,keyasint,omitempty"`
}

// Base returns the offset below which nothing of the shard is known. It never falls, and is at most the horizon.
func (s *Shard) Base() record.Offset {
	if s.Remembered == nil {
		return s.Horizon
	}
	base := s.Remembered.From
	for _, lost := range s.Lost {
		if s.Remembered.AcrossSkips && s.PastUnused(lost.From) >= lost.To {
			continue
		}
		if lost.From <= s.Horizon { // Any stream's last event may have been among them.
			base = max(base, lost.To)
		}
	}
	return min(base, s.Horizon)
}

// WholeFrom returns the offset from which no record has been removed.
func (s *Shard) WholeFrom() record.Offset { return max(s.Horizon, min(s.Aged, s.Saved), s.Purged) }

// wantsRemoval reports whether a report would move a shard's base or its purged offset.
func (m *Map) wantsRemoval(s *Shard, p Progress) bool {
	r := s.Remembered
	return p.Purge > s.Purged || r != nil && (max(p.Excess, p.Forget) > r.From || r.From < s.Horizon && m.hasRememberedEnough(r, p))
}

func (m *Map) hasRememberedEnough(r *Remembered, p Progress) bool {
	return p.Remember > 0 && m.Age-m.AgeStep()-r.Next.Age >= p.Remember
}

// noteRemoval must come before the report moves the horizon.
func (m *Map) noteRemoval(s *Shard, p Progress) {
	s.Purged = max(s.Purged, min(p.Purge, s.Saved))
	r := Remembered{From: s.Horizon, Next: Mark{m.Age, s.Horizon}}
	switch old := s.Remembered; {
	case old == nil && p.Remember <= 0:
		return
	case old == nil:
	case m.hasRememberedEnough(old, p):
		r.From = max(old.From, old.Next.Offset)
	default:
		r = *old
	}
	r.From = max(r.From, p.Excess, p.Forget)
	if r.AcrossSkips = m.ClusterVersion() >= api.ClusterVersionCertain; r.AcrossSkips {
		r.From = max(r.From, s.Base()) // What was forgotten before the upgrade stays so.
	}
	s.Remembered = &r
}
