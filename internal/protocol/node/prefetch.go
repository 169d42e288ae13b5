package node

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file asks for the memory that appends are about to need. It changes nothing. See package prefetch.

// Prefetch implements prefetch.Target.
func (p plainWrites) Prefetch(q *prefetch.Queue) { p.session.Prefetch(q) }

// Prefetch implements shardlog.App.
func (s *shard) Prefetch(q *prefetch.Queue) {
	prefetch.Visit(q, s, func(s *shard, q *prefetch.Queue, _ uint64) { s.hub.Prefetch(q) }, 0)
}

// PrefetchApply implements shardlog.App.
func (s *shard) PrefetchApply(q *prefetch.Queue, r record.Record) { s.hub.PrefetchPublish(q, r.Name()) }
