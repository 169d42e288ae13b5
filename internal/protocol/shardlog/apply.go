package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/reuse"
)

// This file says when committed records are applied. Most of that work is waiting for a shard's memory, so
// a turn leaves it until its flush, and then asks for the memory of a few dozen records at once. A follower
// that nobody reads from waits longer, and so visits each shard once for many records.

// A group is shards that have about recordsPerGroup to apply. Their memory fits in the cache.
const recordsPerGroup = 64

// applying has the shards whose state is behind their commit.
type applying struct {
	// committed has those for this turn's flush, and deferred those that can wait, oldest first.
	committed worklist
	deferred  reuse.Queue[deferredShard]
	// appliedAt is the time of the last ApplyCommitted.
	appliedAt time.Duration
	// unwatched and groups are scratch memory.
	unwatched []*Shard
	groups    [][]*Shard
}

type deferredShard struct {
	shard *Shard
	since time.Duration
}

// applySoon is applyWindow, by the end of the turn.
func (s *Shard) applySoon() { s.log.committed.add(s) }

// applyInTime is applySoon on a follower, which takes up to timing.ApplyDelay unless a watcher or a read waits.
func (s *Shard) applyInTime() {
	switch st := &s.state; {
	case st.applied >= s.commit:
	case st.watched || s.freshness.claim.at > s.freshness.at:
		s.applySoon()
	case !st.deferred:
		st.deferred = true
		s.log.deferred.Push(deferredShard{s, s.log.appliedAt})
	}
}

// ApplyCommitted applies what the turn's commits have left, and what has been deferred for long enough.
// It comes before anything else in a flush.
func (l *Log) ApplyCommitted(now time.Duration) {
	l.appliedAt = now
	for l.deferred.Len() > 0 && now-l.deferred.At(0).since >= timing.ApplyDelay {
		s := l.deferred.Pop().shard
		s.state.deferred = false
		s.applySoon()
	}
	if l.Parallel != nil {
		l.foldInParallel(l.committed.shards)
	}
	listed := len(l.committed.shards) // Applying may add more, which stay for the next turn.
	l.group(l.committed.shards)
	for _, group := range l.groups {
		for _, s := range group {
			prefetch.Visit(&l.prefetches, s, (*Shard).prefetchApplying, 0)
		}
		l.prefetches.Run()
		for _, s := range group {
			s.listed &^= l.committed.bit
			s.applyWindow()
			s.state.watched = !s.app.Unwatched()
		}
	}
	l.committed.shards = append(l.committed.shards[:0], l.committed.shards[listed:]...)
}

// group divides shards into l.groups, and returns how many records they have to apply.
func (l *Log) group(shards []*Shard) (records int) {
	l.groups = l.groups[:0]
	grouped, first := 0, 0
	for i, s := range shards {
		records += int(max(min(s.commit, s.window.end()), s.state.applied) - s.state.applied)
		if records-grouped >= recordsPerGroup || i == len(shards)-1 {
			l.groups = append(l.groups, shards[first:i+1])
			grouped, first = records, i+1
		}
	}
	return records
}
