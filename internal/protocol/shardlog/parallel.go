package shardlog

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Applying is over half of a full turn. A shard that nobody watches on this node, as most followers are,
// applies an event without touching anything that another shard does. So where the host has threads to spare, a turn
// leaves those shards until its end, and then shares them out. The outcome doesn't depend on their order.

// A thread takes shards until they have recordsPerGroup, so that it can prefetch for them together.
const recordsPerGroup = 64

// applying has what applySoon has left.
type applying struct {
	committed worklist
	groups    [][]*Shard
}

// appliesLater reports whether a commit leaves the shard's records to ApplyCommitted.
func (s *Shard) appliesLater() bool { return s.log.Parallel != nil && s.app.Unwatched() }

// applySoon is applyWindow, by the end of the turn.
func (s *Shard) applySoon() {
	if s.appliesLater() {
		s.log.committed.add(s)
	} else {
		s.applyWindow()
	}
}

// ApplyCommitted applies what the turn's commits have left. It comes before anything else in a flush.
func (l *Log) ApplyCommitted() {
	shards := l.committed.shards
	if len(shards) == 0 {
		return
	}
	l.groups = l.groups[:0]
	records, grouped, first := 0, 0, 0
	for i, s := range shards {
		records += int(max(min(s.commit, s.window.end()), s.state.applied) - s.state.applied)
		if records-grouped >= recordsPerGroup || i == len(shards)-1 {
			l.groups, grouped, first = append(l.groups, shards[first:i+1]), records, i+1
		}
	}
	l.Parallel(len(l.groups), records, l.applyGroup)
	// These answers come before any later record is applied, so that each shard's stay in order.
	for _, s := range shards {
		if w := s.writer; w != nil {
			w.addPending(l, -w.inFlight.SettleEvents(s.segment.Epoch, s.state.unsettledBelow))
		}
		s.state.unsettledBelow = 0
	}
	l.committed.drain((*Shard).applyWindow)
}

// applyGroup may run on any thread, beside other groups. It must change nothing but its own shards.
func (l *Log) applyGroup(group int, q *prefetch.Queue) {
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
