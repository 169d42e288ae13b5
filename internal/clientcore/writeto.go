package clientcore

import (
	"time"

	"github.com/harborline/tideline/api"
)

// WriteTo is Write for a command whose name doesn't decide its shard. It takes no idempotency key.
func (s *Session) WriteTo(shard uint32, w *api.Write, deadline time.Duration, done func(Result)) Op {
	q := s.ordinaryQueue(&s.shards[shard])
	w.Producer, w.Sequence = s.producer, q.count+1
	return q.start(&write{body: w, done: done, called: s.world.Now()}, deadline)
}
