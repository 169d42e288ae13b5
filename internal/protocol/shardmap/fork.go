package shardmap

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Fork says that the writer of an epoch found no state that had applied some lost records,
// and went on without them. At is the offset after them. From there on, only states that
// descend from that writer's are the shard's.
//
// A shard needs only its latest fork, since an earlier state can't get to At by replaying.
type Fork struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	Epoch record.Epoch   `cbor:"2,keyasint"`
	At    record.Offset  `cbor:"3,keyasint"`
	// Span is how far before At the first record is that it skipped, or 0 before api.ClusterVersionCertain.
	Span record.Offset `cbor:"4,keyasint,omitempty"`
	// UnixMs is the latest of the members' clocks at that time, or 0 before api.ClusterVersion5. It dates the losses below At.
	UnixMs int64 `cbor:"5,keyasint,omitempty"`
}

func (f Fork) passed() record.Range { return record.Range{From: f.At - f.Span, To: f.At} }

// Skips reports whether the state went on without a lost record.
func (f Fork) Skips(lost record.Offset) bool { return f.At-f.Span <= lost && lost < f.At }

// Overrules reports whether a state at next, whose own latest fork was in the given epoch, is void.
func (f Fork) Overrules(next record.Offset, forkedIn record.Epoch) bool {
	return next >= f.At && forkedIn < f.Epoch
}

// fork takes f only while its epoch is open. The next writer may be serving from another state.
func (m *Map) fork(f Fork) {
	if m.HasShard(f.Shard) && m.Shards[f.Shard].Open().Epoch == f.Epoch && m.Shards[f.Shard].Fork != f {
		s := m.edit(f.Shard)
		m.beginDoubts(s, f)
		s.Fork = f
		// The archive may have the last copy of the lost state, which newer snapshots of the same era would displace.
		if m.ClusterVersion() >= api.ClusterVersionCertain {
			m.Eras.Keepers = nil
		}
	}
}
