package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/reuse"
)

// This file says when committed records are applied. Most of that work is waiting for a shard's memory, so
// a turn leaves it until its flush, and then asks for the memory of a few dozen records at once. A follower
// that nobody reads from waits longer, and so visits each shard once for many records.
//
// Most records change nothing outside their shard, until they are published and answered. So a pass has three steps:
//
//  1. Fold such records into each shard's state. Where the host has threads to spare, they share the shards.
//  2. Give them to the watchers, and answer their writes.
//  3. Apply the other records, up to the next that step 1 can take.
//
// The outcome doesn't depend on the order of the shards in step 1.

const (
	// A group is shards that have about recordsPerGroup to apply. Their memory fits in the cache.
	recordsPerGroup = 64
	// In the last pass, step 3 takes all that is left.
	lastPass = 4
)

// applying has the shards whose state is behind their commit.
type applying struct {
	// committed has those for this turn's flush, and deferred those that can wait, oldest first.
	committed worklist
	deferred  reuse.Queue[deferredShard]
	// appliedAt is the time of the last ApplyCommitted.
	appliedAt time.Duration
	// behind has the shards of the present pass, which groups divides.
	behind []*Shard
	groups [][]*Shard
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
	l.committed.drain(func(s *Shard) { l.behind = append(l.behind, s) })
	for pass := 1; len(l.behind) > 0; pass++ {
		l.foldGroups(l.group(l.behind))
		for _, group := range l.groups {
			l.publishGroup(group)
		}
		l.behind = slices.DeleteFunc(l.behind, func(s *Shard) bool { return s.applyOthers(pass == lastPass) })
	}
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

func (l *Log) foldGroups(records int) {
	if l.Parallel != nil {
		l.Parallel(len(l.groups), records, l.foldGroup)
		return
	}
	for group := range l.groups {
		l.foldGroup(group, &l.prefetches)
	}
}

// foldGroup may run on any thread, beside other groups. It must change nothing but its own shards.
func (l *Log) foldGroup(group int, q *prefetch.Queue) {
	for _, s := range l.groups[group] {
		prefetch.Visit(q, s, (*Shard).prefetchFolding, 0)
	}
	q.Run()
	for _, s := range l.groups[group] {
		for n := 1; s.canApply() && s.nextIsLocal(); n++ {
			s.fold(s.window.at(s.state.applied), s.segment)
			if n%prefetchedRecords == 0 {
				s.prefetchFolding(q, 0)
				q.Run()
			}
		}
	}
}

// nextIsLocal reports whether folding the next record changes nothing outside the shard.
func (s *Shard) nextIsLocal() bool {
	return len(s.Info().Unsure) == 0 && s.app.IsLocal(s.window.slot(s.state.applied).record)
}

func (l *Log) publishGroup(group []*Shard) {
	for _, s := range group {
		prefetch.Visit(&l.prefetches, s, (*Shard).prefetchPublishing, 0)
	}
	l.prefetches.Run()
	for _, s := range group {
		s.publish()
	}
}

// applyOthers applies records until the next is local, or else all of them. It reports whether none is left.
func (s *Shard) applyOthers(all bool) (done bool) {
	for n := 1; s.canApply(); n++ {
		if !all && s.nextIsLocal() {
			return false
		}
		s.apply(s.window.at(s.state.applied), s.segment)
		if n%prefetchedRecords == 0 {
			s.prefetchNextRecords()
		}
	}
	s.settleFreshness()
	s.state.watched = !s.app.Unwatched()
	return true
}
