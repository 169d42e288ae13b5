package shard

import (
	"iter"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// This file asks for the memory that requests and sweeps are about to need. It changes nothing. See package prefetch.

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
func (s *shard) PrefetchApply(q *prefetch.Queue, r record.Record) { s.hub.PrefetchMatch(q, r.Name()) }

// PrefetchPublish implements shardlog.App.
func (s *shard) PrefetchPublish(q *prefetch.Queue) {
	if s != nil { // Otherwise Go would read s to check that.
		prefetch.Visit(q, &s.hub, func(h **watch.Hub, q *prefetch.Queue, _ uint64) { (*h).PrefetchPublish(q) }, 0)
	}
}

// PrefetchConfirming implements shardlog.App.
func (s *shard) PrefetchConfirming(q *prefetch.Queue) {
	prefetch.Visit(q, s, (*shard).prefetchLease, 0)
}

// PrefetchRenewal implements session.Shards.
func (set *Set) PrefetchRenewal(q *prefetch.Queue, id uint32, incarnation uint64) {
	if int64(id) < int64(len(set.shards)) {
		prefetch.Value(set.host.Map.Shards[id])
		prefetch.Visit(q, set.shards[id], (*shard).prefetchLease, incarnation)
	}
}

func (s *shard) prefetchLease(q *prefetch.Queue, incarnation uint64) {
	if incarnation != 0 {
		prefetch.Value(s.Shard)
	}
	s.registry.PrefetchLease(q, incarnation)
}

// sweep yields some shards, with the memory that the slow timers look at.
func (set *Set) sweep(shards []*shard) iter.Seq[*shard] {
	return prefetch.Each(&set.prefetches, shards, func(s *shard, q *prefetch.Queue, _ uint64) {
		prefetch.Visit(q, s.Shard, func(s *shardlog.Shard, _ *prefetch.Queue, _ uint64) { prefetch.Value(s.Info()) }, 0)
		s.registry.PrefetchLease(q, 0)
	})
}
