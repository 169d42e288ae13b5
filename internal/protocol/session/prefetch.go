package session

import (
	"github.com/harborline/tideline/api"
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

// PrefetchRequest is PrefetchAppend for Handle. The request and its parts must have been asked for.
func (s *Session) PrefetchRequest(q *prefetch.Queue, r *api.Request) {
	switch {
	case r.Renew != nil:
		prefetch.String(r.Renew.Service)
		prefetch.String(r.Renew.Instance)
		s.set.shards.PrefetchRenewal(q, r.Shard, r.Renew.Incarnation)
	case r.Write != nil:
		prefetch.String(r.Write.Name)
		s.PrefetchAppend(q, flat.Append{Producer: r.Write.Producer, Shard: r.Shard})
	}
}

// Prefetch implements prefetch.Target. It prepares for an answer.
func (s *Session) Prefetch(q *prefetch.Queue) { prefetch.Visit(q, s, (*Session).prefetchConn, 0) }

func (s *Session) prefetchConn(q *prefetch.Queue, _ uint64) {
	if conn, ok := s.conn.(prefetch.Target); ok && s.prefetched.First(q) {
		conn.Prefetch(q)
	}
}
