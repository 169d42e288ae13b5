package node

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file asks for the memory that appends are about to need. It changes nothing. See package prefetch.

// PrefetchAppend prepares for HandleAppend. A driver may call it for a batch, and then run the queue.
func (s *Session) PrefetchAppend(q *prefetch.Queue, a flat.Append) {
	if int64(a.Shard) < int64(len(s.node.shards)) {
		producer := a.Producer
		if producer == s.lastProducer.chosen {
			producer = s.lastProducer.scoped
		}
		prefetch.Value(s.node.shards[a.Shard])
		s.node.log.PrefetchWrite(q, record.ShardID(a.Shard), producer)
	}
}

// Prefetch implements prefetch.Target. It prepares for an answer.
func (s *Session) Prefetch(q *prefetch.Queue) { prefetch.Visit(q, s, (*Session).prefetchConn, 0) }

func (s *Session) prefetchConn(q *prefetch.Queue, _ uint64) {
	if conn, ok := s.conn.(prefetch.Target); ok && s.prefetched.First(q) {
		conn.Prefetch(q)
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
