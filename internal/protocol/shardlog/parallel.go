package shardlog

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A shard that nobody watches on this node, as most followers are, applies an event without touching anything
// that another shard does. So where the host has threads to spare, a turn shares those shards out.
// The outcome doesn't depend on their order.

// foldInParallel applies the leading plain events of those shards that are unwatched.
func (l *Log) foldInParallel(shards []*Shard) {
	l.unwatched = l.unwatched[:0]
	for _, s := range shards {
		if !s.state.watched {
			l.unwatched = append(l.unwatched, s)
		}
	}
	records := l.group(l.unwatched)
	l.Parallel(len(l.groups), records, l.foldGroup)
	// These answers come before any later record is applied, so that each shard's stay in order.
	for _, s := range l.unwatched {
		if w := s.writer; w != nil {
			w.addPending(l, -w.inFlight.SettleEvents(s.segment.Epoch, s.state.unsettledBelow))
		}
		s.state.unsettledBelow = 0
	}
}

// foldGroup may run on any thread, beside other groups. It must change nothing but its own shards.
func (l *Log) foldGroup(group int, q *prefetch.Queue) {
	for _, s := range l.groups[group] {
		prefetch.Visit(q, s, (*Shard).prefetchFolding, 0)
	}
	q.Run()
	for _, s := range l.groups[group] {
		s.foldEvents(q)
	}
}

// foldEvents folds committed records into the state, up to the first that is not an event without a key. It answers no write.
func (s *Shard) foldEvents(q *prefetch.Queue) {
	if !s.state.loaded || len(s.Info().Unsure) > 0 || !s.app.Unwatched() {
		return
	}
	for n := 1; s.state.applied < s.commit && s.window.has(s.state.applied); n++ {
		e := s.window.at(s.state.applied)
		if e.Record.Kind() != record.Event || e.Record.HasKey() {
			return
		}
		s.fold(e, s.segment)
		if s.state.unsettledBelow = s.state.applied; n%prefetchedRecords == 0 {
			s.prefetchFolding(q, 0)
			q.Run()
		}
	}
}
