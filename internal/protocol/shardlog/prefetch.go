package shardlog

import (
	"bytes"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file asks for the memory that a batch of messages, syncs or writes is about to need. It changes
// nothing. Each step reads only what an earlier one has asked for. See package prefetch.

const (
	// prefetchedRecords is how many of one shard's records are asked for at a time.
	prefetchedRecords = 32
	// recordHeadBytes covers the name and the origin of most records, which is all that applying reads.
	recordHeadBytes = 64
)

// Prefetch prepares for Receive.
func (l *Log) Prefetch(e *peer.Envelope) {
	visit := func(id record.ShardID, step func(*Shard, *prefetch.Queue, uint64)) {
		if int(id) < len(l.shards) {
			prefetch.Visit(&l.prefetches, l.shards[id], step, 0)
		}
	}
	for i := range e.Replicates {
		visit(e.Replicates[i].Run.Shard, (*Shard).prefetchFollowing)
	}
	for _, m := range e.Acks {
		visit(m.At.Shard, (*Shard).prefetchSyncing)
	}
	for _, m := range e.ReadIndexes {
		visit(m.At.Shard, (*Shard).prefetchParts)
	}
	for _, m := range e.ReadIndexAcks {
		visit(m.ReadIndex.At.Shard, (*Shard).prefetchParts)
	}
	l.prefetches.Run()
}

// prefetchSynced prepares for the end of a group commit of so many tails.
func (l *Log) prefetchSynced(tails int) {
	for i := range tails {
		prefetch.Visit(&l.prefetches, l.stored.At(i).shard, (*Shard).prefetchSyncing, 0)
	}
	l.prefetches.Run()
}

// prefetchStoring prepares for storeAndSend. In a long turn, the first shards have left the cache again.
func (l *Log) prefetchStoring() {
	for _, s := range l.dirty.shards {
		prefetch.Visit(&l.prefetches, s, (*Shard).prefetchUnstored, 0)
	}
	l.prefetches.Run()
}

func (s *Shard) prefetchUnstored(*prefetch.Queue, uint64) {
	prefetch.Value(s.writer)
	if s.window.has(s.tail) {
		first, second := s.window.entries.Parts(int(s.tail-s.window.start), s.window.entries.Len())
		prefetch.Slice(first)
		prefetch.Slice(second)
	}
}

// prefetchAsking prepares for sending probes, and for what the App says beside them.
func (l *Log) prefetchAsking() {
	for _, s := range l.asking.shards {
		prefetch.Visit(&l.prefetches, s, (*Shard).prefetchParts, 0)
	}
	l.prefetches.Run()
}

// prefetchSweep asks for what a sweep looks at.
func (s *Shard) prefetchSweep(q *prefetch.Queue, _ uint64) {
	s.prefetchReview(q, 0)
	s.History.Prefetch(q)
	if s.isReplica {
		prefetch.Value(s.dedup)
		s.app.Prefetch(q)
	}
}

// prefetchReview asks for what placement looks at.
func (s *Shard) prefetchReview(q *prefetch.Queue, _ uint64) {
	prefetch.Slice(s.segment.Replicas)
	prefetch.Visit(q, s.writer, func(w *writer, _ *prefetch.Queue, _ uint64) { prefetch.Value(w.inFlight) }, 0)
	prefetch.Visit(q, s.Info(), func(info *shardmap.Shard, q *prefetch.Queue, _ uint64) {
		prefetch.Slice(info.Homes)
		prefetch.Visit(q, &info.Segments[len(info.Segments)-1], func(open *shardmap.Segment, _ *prefetch.Queue, _ uint64) {
			prefetch.Slice(open.Replicas)
		}, 0)
	}, 0)
}

// prefetchNextRecords is for a long run of committed records, of which earlier steps have asked for only the first.
func (s *Shard) prefetchNextRecords() {
	s.prefetchFolding(&s.log.prefetches, 0)
	s.log.prefetches.Run()
}

// PrefetchWrite prepares a shard, which need not exist, for a write of a producer.
func (l *Log) PrefetchWrite(q *prefetch.Queue, id record.ShardID, producer uint64) {
	if int(id) < len(l.shards) {
		prefetch.Value(l.Map.Shards[id])
		prefetch.Visit(q, l.shards[id], (*Shard).prefetchWriting, producer)
	}
}

func (s *Shard) prefetchWriting(q *prefetch.Queue, producer uint64) {
	prefetch.Value(s.window.entries.Vacancy())
	prefetch.Value(s.dedup)
	prefetch.Visit(q, s.writer, func(w *writer, q *prefetch.Queue, producer uint64) {
		prefetch.Visit(q, w.inFlight, (*dedup.Writer).PrefetchWrite, producer)
	}, producer)
}

// prefetchParts asks for what probes look at.
func (s *Shard) prefetchParts(q *prefetch.Queue, _ uint64) {
	prefetch.Slice(s.segment.Replicas)
	prefetch.Slice(s.freshness.waiters)
	prefetch.Value(s.Info())
	prefetch.Value(s.writer)
	s.app.PrefetchConfirming(q)
}

func (s *Shard) prefetchFollowing(*prefetch.Queue, uint64) {
	prefetch.Slice(s.segment.Replicas)
	prefetch.Value(s.window.entries.Vacancy())
}

// prefetchSyncing is for the news that some replica has synced.
func (s *Shard) prefetchSyncing(*prefetch.Queue, uint64) {
	prefetch.Slice(s.segment.Replicas)
	prefetch.Value(s.writer)
}

// prefetchPublishing prepares for publish.
func (s *Shard) prefetchPublishing(q *prefetch.Queue, _ uint64) {
	s.app.PrefetchPublish(q)
	prefetch.Visit(q, s.writer, func(w *writer, q *prefetch.Queue, _ uint64) {
		prefetch.Visit(q, w.inFlight, (*dedup.Writer).PrefetchAnswering, 0)
	}, 0)
}

// prefetchFolding prepares for folding the first records below the commit. It gives its later steps their number.
func (s *Shard) prefetchFolding(q *prefetch.Queue, _ uint64) {
	from := s.state.applied
	if s.commit <= from || !s.window.has(from) {
		return
	}
	to := min(s.commit, s.window.end(), from+prefetchedRecords)
	first, second := s.window.entries.Parts(int(from-s.window.start), int(to-s.window.start))
	prefetch.Slice(first)
	prefetch.Slice(second)
	prefetch.Value(s.Info())
	prefetch.Value(s.dedup)
	s.History.Prefetch(q)
	s.app.Prefetch(q)
	prefetch.Visit(q, s.writer, func(w *writer, q *prefetch.Queue, records uint64) {
		prefetch.Visit(q, w.inFlight, (*dedup.Writer).PrefetchFolding, records)
	}, uint64(to-from))
	prefetch.Later(q, s, (*Shard).prefetchRecords, uint64(to-from))
}

func (s *Shard) prefetchRecords(q *prefetch.Queue, records uint64) {
	for i := range record.Offset(records) {
		r := s.window.slot(s.state.applied + i).record
		prefetch.Slice(r[:min(len(r), recordHeadBytes)])
	}
	prefetch.Later(q, s, (*Shard).prefetchState, records)
}

func (s *Shard) prefetchState(q *prefetch.Queue, records uint64) {
	var producer uint64
	var name []byte
	for i := range record.Offset(records) {
		r := s.window.slot(s.state.applied + i).record
		if next := r.Producer(); next != producer {
			producer = next
			s.dedup.PrefetchProducer(q, producer)
		}
		if !bytes.Equal(r.Name(), name) {
			name = r.Name()
			s.app.PrefetchApply(q, r)
		}
	}
}
