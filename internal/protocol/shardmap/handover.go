package shardmap

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A handover changes a shard's epoch with the epoch store off the path of its appends:
//
//  1. While the writer serves, a Plan fixes the next epoch's replicas. Any close then opens that epoch.
//  2. The writer stops numbering records, and waits until all of them are committed. No recovery
//     can then choose another end: none may drop a committed record, and no later record exists.
//  3. So the writer knows what the map will say, whoever closes the epoch, and tells the other nodes.
//     Each takes up a map that is ahead of the epoch store, and proposes the close until the store has it.
//
// lab/model/recovery checks these rules exhaustively. journal/handover.md has the options.

// A Plan fixes the replicas of the epoch after Epoch, if that is open and has no plan yet.
type Plan struct {
	Shard    record.ShardID `cbor:"1,keyasint"`
	Epoch    record.Epoch   `cbor:"2,keyasint"`
	Replicas []Replica      `cbor:"3,keyasint"`
	Reason   Reason         `cbor:"4,keyasint"`
}

// A Handover says that a shard's planned epoch has begun.
type Handover struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	Next  Segment        `cbor:"2,keyasint"`
}

// Close returns the close that records the handover in the epoch store.
func (h Handover) Close() Close {
	return Close{Shard: h.Shard, Epoch: h.Next.Epoch - 1, End: h.Next.PreviousEnd(), Sure: h.Next.PreviousEnd(), Replicas: h.Next.Replicas, Reason: h.Next.Reason, Agreed: h.isAgreed()}
}

// TakesPlan reports whether the open epoch has no plan, and its close would skip no epochs or offsets.
func (s *Shard) TakesPlan() bool {
	return s.Planned == nil && !s.IsAbandoned() && s.SkipTo == 0 && s.SkipToEpoch == 0
}

func (m *Map) plan(p Plan) {
	if !m.HasShard(p.Shard) || !m.canServe(p.Replicas) {
		return
	}
	if s := m.Shards[p.Shard]; s.Open().Epoch == p.Epoch && s.TakesPlan() {
		m.edit(p.Shard).Planned = &Segment{Epoch: p.Epoch + 1, Replicas: p.Replicas, WriterAddr: m.Addr(p.Replicas[0].Node), Reason: p.Reason, Skipped: m.skipAfter(s.Open())}
	}
}

// PlannedFrom returns the planned segment, with the start that it has if the open one ends at an offset.
func (s *Shard) PlannedFrom(end record.Offset) Segment {
	next := *s.Planned
	next.Start = end + next.Skipped
	return next
}

// openPlanned opens a planned epoch as it is. Nodes may be in it already, so it opens even if one of its
// replicas has been removed since, and a floor that has been raised since waits for the epoch after it.
func (m *Map) openPlanned(h Handover) {
	s := m.edit(h.Shard)
	s.Planned = nil
	m.noteBranch(s, record.Range{From: h.Next.PreviousEnd(), To: h.Next.PreviousEnd()})
	s.Add(h.Next, s.Base())
}

// WithHandovers returns m with those of the handovers that end one of its open epochs, or m itself if none
// does. It leaves out any that names a node which m has yet to hear of.
func (m *Map) WithHandovers(handovers []Handover) *Map {
	unknown := func(r Replica) bool {
		_, gone := m.Tombstone(r.Node)
		return !gone && !m.Has(r.Node)
	}
	next := m
	for _, h := range handovers {
		if !m.HasShard(h.Shard) || next.IsAhead(h.Shard) || m.Shards[h.Shard].Open().Epoch+1 != h.Next.Epoch || slices.ContainsFunc(h.Next.Replicas, unknown) {
			continue
		}
		if next == m {
			next = new(*m)
			next.Shards, next.recorded = slices.Clone(m.Shards), m.Recorded()
		}
		next.openPlanned(h)
	}
	return next
}

// Recorded returns the map as the epoch store has it at this version, without any handovers that are ahead of it.
func (m *Map) Recorded() *Map { return cmp.Or(m.recorded, m) }

// IsAhead reports whether a shard's open epoch began with a handover that the epoch store is not known to have recorded.
func (m *Map) IsAhead(id record.ShardID) bool { return m.Shards[id] != m.Recorded().Shards[id] }

// Handovers returns those by which the map is ahead.
func (m *Map) Handovers() (handovers []Handover) {
	if m.recorded == nil {
		return nil
	}
	for i, s := range m.Shards {
		if id := record.ShardID(i); m.IsAhead(id) {
			handovers = append(handovers, Handover{id, s.Open()})
		}
	}
	return handovers
}
