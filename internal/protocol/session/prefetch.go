package session

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// This file asks for the memory that appends are about to need. It changes nothing. See package prefetch.

// PrefetchAppend prepares for HandleAppend. A driver may call it for a batch, and then run the queue.
func (s *Session) PrefetchAppend(q *prefetch.Queue, a flat.Append) {
	producer := a.Producer
	if producer == s.lastProducer.chosen {
		producer = s.lastProducer.scoped
	}
	s.set.shards.PrefetchWrite(q, a.Shard, producer)
}

// Prefetch implements prefetch.Target. It prepares for an answer.
func (s *Session) Prefetch(q *prefetch.Queue) { prefetch.Visit(q, s, (*Session).prefetchConn, 0) }

func (s *Session) prefetchConn(q *prefetch.Queue, _ uint64) {
	if conn, ok := s.conn.(prefetch.Target); ok && s.prefetched.First(q) {
		conn.Prefetch(q)
	}
}
