package storage

import "github.com/harborline/tideline/internal/protocol/record"

// PackedBytes implements disk.Packs.
func (s *Store) PackedBytes(shard record.ShardID) (bytes uint64) {
	p := s.records.packs
	p.mu.Lock()
	defer p.mu.Unlock()
	if packs := p.shards[shard]; packs != nil {
		return uint64(packs.size)
	}
	return 0
}
