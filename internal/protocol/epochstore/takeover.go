package epochstore

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A follower's acceptance of a takeover stands in for a close until the map has that: see shardmap/takeover.go.
// So it is kept with the map. Each item of the Raft log carries those whose epochs are still open there.
// A follower's note that it has copied the end of an epoch is kept in the same way.

// acceptances are the takeovers that this disk has accepted, in any boot.
type acceptances struct {
	takeovers []acceptance
	// awaiting are called once the next save has ended.
	awaiting []func()
}

type acceptance struct {
	shardmap.Takeover
	// Copied marks a note of a copy, which has only a shard and an epoch.
	Copied bool `cbor:"5,keyasint,omitempty"`
}

// MayAccept reports whether the node is saving its Raft log, as Accept and NoteCopy need.
func (s *Store) MayAccept() bool { return s.raft != nil }

// Accept notes a takeover, and calls saved once that is synced. All of a turn's share one sync.
func (s *Store) Accept(t shardmap.Takeover, saved func()) {
	a := &s.log.accepted
	a.takeovers = append(a.takeovers, acceptance{Takeover: t})
	a.awaiting = append(a.awaiting, saved)
}

// Accepted returns the takeover of an epoch that this node has accepted, or nil. It may forget one once the map has closed that epoch.
func (s *Store) Accepted(shard record.ShardID, epoch record.Epoch) *shardmap.Takeover {
	for _, t := range s.log.accepted.takeovers {
		if t.Shard == shard && t.Epoch == epoch && !t.Copied {
			return &t.Takeover
		}
	}
	return nil
}

// NoteCopy notes that this node is about to copy an epoch's last records for a recovery, and calls saved once that is synced.
func (s *Store) NoteCopy(shard record.ShardID, epoch record.Epoch, saved func()) {
	a := &s.log.accepted
	if !s.HasCopied(shard, epoch) {
		a.takeovers = append(a.takeovers, acceptance{shardmap.Takeover{Shard: shard, Epoch: epoch}, true})
	}
	a.awaiting = append(a.awaiting, saved)
}

// HasCopied reports whether any boot has called NoteCopy for an epoch that the map has yet to close.
func (s *Store) HasCopied(shard record.ShardID, epoch record.Epoch) bool {
	return slices.Contains(s.log.accepted.takeovers, acceptance{shardmap.Takeover{Shard: shard, Epoch: epoch}, true})
}

// saveAcceptances syncs those that no save of Raft's has taken along.
func (s *Store) saveAcceptances() {
	if s.raft != nil && s.log.savingSince == 0 && len(s.log.accepted.awaiting) > 0 {
		s.log.save(s.log.hardState, nil, nil, s.CompactAfter, func() {})
	}
}

// forSave returns what an item that leads to m must carry, and whom to call once it is synced.
func (a *acceptances) forSave(m *shardmap.Map) (encoded []byte, awaiting []func()) {
	a.takeovers = slices.DeleteFunc(a.takeovers, func(t acceptance) bool {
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
