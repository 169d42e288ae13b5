package epochstore

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A follower's acceptance of a takeover stands in for a close until the map has that: see shardmap/takeover.go.
// So it is kept with the map. Each item of the Raft log carries those whose epochs are still open there.

// acceptances are the takeovers that this disk has accepted, in any boot.
type acceptances struct {
	takeovers []shardmap.Takeover
	// awaiting are called once the next save has ended.
	awaiting []func()
}

// MayAccept reports whether the node is saving its Raft log, as Accept needs.
func (s *Store) MayAccept() bool { return s.raft != nil }

// Accept notes a takeover, and calls saved once that is synced. All of a turn's share one sync.
func (s *Store) Accept(t shardmap.Takeover, saved func()) {
	a := &s.log.accepted
	a.takeovers = append(a.takeovers, t)
	a.awaiting = append(a.awaiting, saved)
}

// Accepted returns the takeover of an epoch that this node has accepted, or nil. It may forget one once the map has closed that epoch.
func (s *Store) Accepted(shard record.ShardID, epoch record.Epoch) *shardmap.Takeover {
	for _, t := range s.log.accepted.takeovers {
		if t.Shard == shard && t.Epoch == epoch {
			return &t
		}
	}
	return nil
}

// saveAcceptances syncs those that no save of Raft's has taken along.
func (s *Store) saveAcceptances() {
	if s.raft != nil && s.log.savingSince == 0 && len(s.log.accepted.awaiting) > 0 {
		s.log.save(s.log.hardState, nil, nil, s.CompactAfter, func() {})
	}
}

// forSave returns what an item that leads to m must carry, and whom to call once it is synced.
func (a *acceptances) forSave(m *shardmap.Map) (encoded []byte, awaiting []func()) {
	a.takeovers = slices.DeleteFunc(a.takeovers, func(t shardmap.Takeover) bool {
		return !m.HasShard(t.Shard) || m.Shards[t.Shard].Open().Epoch > t.Epoch
	})
	awaiting, a.awaiting = a.awaiting, nil
	if len(a.takeovers) == 0 {
		return nil, awaiting
	}
	return codec.Append(nil, a.takeovers), awaiting
}

// load replaces the takeovers by those that an item carries, and reports whether it could.
func (a *acceptances) load(encoded []byte) bool {
	a.takeovers = nil
	return len(encoded) == 0 || codec.Decode(encoded, &a.takeovers) == nil
}
