package shardmap

import "github.com/harborline/tideline/internal/protocol/record"

// A Restore is the one that has claimed a cluster. No other ever can.
type Restore struct {
	ID    uint64 `cbor:"1,keyasint"`
	Ended bool   `cbor:"2,keyasint,omitempty"`
	// Unconfirmed says that its namespaces may be out of date. See unconfirmed.go.
	Unconfirmed bool `cbor:"3,keyasint,omitempty"`
	// InDoubt, with Ended, says that its state may have gone back in a loss. See doubt.go.
	InDoubt bool `cbor:"4,keyasint,omitempty"`
}

// Admits reports whether a restore has the claim, or may still get it.
func (m *Map) Admits(r Restore) bool { return m.Restore == nil || m.Restore.ID == r.ID }

// IsBeingRestored reports whether a restore has begun, and has not ended.
func (m *Map) IsBeingRestored() bool { return m.Restore != nil && !m.Restore.Ended }

func (m *Map) noteRestore(r Restore) {
	if m.Restore == nil && r.Unconfirmed {
		m.awaitConfirmation(r.ID)
	}
	if m.IsBeingRestored() && r.Ended && r.InDoubt {
		for id := range m.Shards {
			m.edit(record.ShardID(id)).Doubts.State = m.Version
		}
	}
	if m.Restore == nil || r.Ended {
		m.Restore = &r
	}
}

// inheritLoss has a shard that is being restored go on at the end of a loss, which begins wherever its log now ends.
func (m *Map) inheritLoss(l Loss) {
	if m.IsBeingRestored() && m.HasShard(l.Shard) && max(m.Shards[l.Shard].Open().Start, m.Shards[l.Shard].SkipTo) < l.Range.To {
		s := m.edit(l.Shard)
		s.SkipTo, s.SkipInherits = l.Range.To, true
	}
}

// inheritUnsure marks the values that a restore has put in a range.
func (m *Map) inheritUnsure(l Loss) {
	if m.IsBeingRestored() && m.HasShard(l.Shard) {
		m.edit(l.Shard).RestoredUnsure = l.Range
	}
}

// PastUnused returns the first offset from one on that may have had a record.
func (s *Shard) PastUnused(offset record.Offset) record.Offset {
	return PastAll(offset, s, s.Skipped, s.Inherited)
}
