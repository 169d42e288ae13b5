package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/reuse"
)

// A record is applied milliseconds after it came, when it has left the CPU's cache, and its
// producer's place in the dedup table is never there. Waiting for those two was a quarter of
// a turn. So the log asks for them ahead, for all the shards of an envelope at once.

// prefetchAhead is how many of a shard's records are asked for before they are applied.
const prefetchAhead = 8

// prefetch asks for the first records that an envelope may commit, and then for their producers.
func (l *Log) prefetch(e *peer.Envelope) {
	for _, ask := range [...]func(*Shard, record.Offset){(*Shard).prefetchRecord, (*Shard).prefetchProducer} {
		for i := range e.Replicates {
			l.prefetchBelow(e.Replicates[i].Run.Shard, e.Replicates[i].Commit, ask)
		}
		for i := range e.Acks {
			l.prefetchBelow(e.Acks[i].At.Shard, e.Acks[i].Synced, ask)
		}
	}
}

func (l *Log) prefetchBelow(id record.ShardID, end record.Offset, ask func(*Shard, record.Offset)) {
	if l.Map.HasShard(id) {
		s := l.shards[id]
		for offset := s.state.applied; offset < min(end, s.state.applied+prefetchAhead); offset++ {
			ask(s, offset)
		}
	}
}

// prefetchRecord asks for a record's first bytes, which may lie in two cache lines.
func (s *Shard) prefetchRecord(offset record.Offset) {
	const usualHeaderBytes = 48
	if s.window.has(offset) {
		r := s.window.slot(offset).record
		reuse.Prefetch(&r[0])
		reuse.Prefetch(&r[min(usualHeaderBytes, len(r)-1)])
	}
}

func (s *Shard) prefetchProducer(offset record.Offset) {
	if s.window.has(offset) {
		s.dedup.Prefetch(s.window.slot(offset).record.Origin().Producer)
	}
}

// PrefetchProducer prepares for a write from a producer.
func (s *Shard) PrefetchProducer(id uint64) { s.dedup.Prefetch(id) }
