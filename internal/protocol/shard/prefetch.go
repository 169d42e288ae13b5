package shard

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file asks for the memory that appends are about to need. It changes nothing. See package prefetch.

// PrefetchWrite implements session.Shards.
func (set *Set) PrefetchWrite(q *prefetch.Queue, shard uint32, producer uint64) {
	if int64(shard) < int64(len(set.shards)) {
		prefetch.Value(set.shards[shard])
		set.log.PrefetchWrite(q, record.ShardID(shard), producer)
	}
}

// Prefetch implements prefetch.Target.
func (p plainWrites) Prefetch(q *prefetch.Queue) { p.session.Prefetch(q) }

// Prefetch implements shardlog.App.
func (s *shard) Prefetch(q *prefetch.Queue) {
	prefetch.Visit(q, s, func(s *shard, q *prefetch.Queue, _ uint64) { s.hub.Prefetch(q) }, 0)
}

// PrefetchApply implements shardlog.App.
func (s *shard) PrefetchApply(q *prefetch.Queue, r record.Record) { s.hub.PrefetchPublish(q, r.Name()) }
