package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/quota"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// quotas joins package quota to the node.
type quotas struct {
	quota.Meter
	// ledger is used while this node leads the epoch store.
	ledger quota.Ledger
	shards []quota.Shard
	// holding has the shards that have parked a removal, which the map at version heldAt forbids.
	holding []*shard
	heldAt  uint64
}

// UsedFrom implements quota.Shard.
func (s *shard) UsedFrom(entry string, from record.Offset, roundUp bool) (uint64, bool) {
	return s.History.UsedFrom(entry, from, roundUp)
}

// RemovalsEnd implements quota.Shard.
func (s *shard) RemovalsEnd() record.Offset { return s.removalsEnd }

// CountExactly implements quota.Shard.
func (s *shard) CountExactly(entry string, r record.Range) history.Count {
	return s.History.CountExactly(entry, r)
}

// TimeOfDay implements quota.Shard.
func (s *shard) TimeOfDay() time.Time { return s.set.clock.Now() }

// FollowNamespaces follows each change of the map, before the log does.
func (set *Set) FollowNamespaces() {
	for _, s := range set.shards[len(set.quotas.shards):] {
		set.quotas.shards = append(set.quotas.shards, s)
	}
	set.quotas.Follow(set.host.Map, set.host.Now())
}

// checkQuota charges an append to its namespace, or refuses it. Making it wait instead
// would hold up all that its client has for the shard, in other namespaces too.
func (s *shard) checkQuota(w *write) verdict {
	if len(w.Events) == 0 {
		return admitted
	}
	switch s.set.quotas.Take(w.Write.Write) {
	case quota.Counting:
		return turnAway(api.Code_RETRY, "the node is still adding up what the namespace holds")
	case quota.OverQuota:
		if s.owesFinalAnswer(w) {
			return refuse(api.Code_OVER_QUOTA)
		}
		return verdict{code: api.Code_FULL, then: sayQuota, message: s.set.quotas.Of(w.Name).QuotaReason}
	case quota.OverRate:
		if s.owesFinalAnswer(w) {
			return refuse(api.Code_OVER_RATE)
		}
		return verdict{code: api.Code_FULL, then: sayRate, message: s.set.quotas.Of(w.Name).RateReason}
	}
	return admitted
}

// checkQuotaTrim parks a stream's deletion or trim while a quota may yet trim by a count that has its events.
func (s *shard) checkQuotaTrim(w *write) verdict {
	q, host := &s.set.quotas, s.set.host
	if w.op.Machine != streams.Definition || s.isOvertaken(w) || !q.HoldsBack(host.Now(), w.Name, s.ID, host.Map) {
		return admitted
	}
	s.set.callOffTrims()
	if len(q.holding) == 0 {
		q.heldAt = host.Map.Version
	}
	if !slices.Contains(q.holding, s) {
		q.holding = append(q.holding, s)
	}
	s.park(w.session, w.request, w.Arrived, "the namespace's quota is counting or trimming its events")
	return verdict{then: handleAgain}
}

func (set *Set) callOffTrims() {
	if callOffs := set.quotas.CallOffs(set.host.Now(), set.host.Map); len(callOffs) > 0 {
		set.store.Propose(shardmap.Command{CallOffs: callOffs})
	}
}

// retryRemovals must come before each new count, or a removal that has called one off would have to wait for the next.
func (set *Set) retryRemovals() {
	if q := &set.quotas; len(q.holding) > 0 && q.heldAt != set.host.Map.Version {
		holding := q.holding
		q.holding = nil
		for _, s := range holding {
			s.handleParked()
		}
	}
}

// owesFinalAnswer reports whether w would otherwise wait for room, ahead of its producer's appends to other namespaces.
func (s *shard) owesFinalAnswer(w *write) bool {
	return w.InDoubt
}

func (set *Set) sweepQuotas(now time.Duration) {
	q := &set.quotas
	set.callOffTrims()
	if report := q.Sweep(now, set.host.Map, q.shards); report != nil {
		set.host.ToNode(set.store.Leader(), peer.Control).Uses = report
	}
	fills := q.ledger.Answer(now, set.host.Map, func(to shardmap.NodeID, totals *peer.UseTotals) { set.host.ToNode(to, peer.Control).UseTotals = totals })
	if len(fills) > 0 {
		set.store.Propose(shardmap.Command{Fills: fills})
	}
}

func (set *Set) receiveUses(e *peer.Envelope) {
	q := &set.quotas
	if e.Uses != nil {
		q.ledger.Hear(set.host.Now(), e.From.Node, e.Uses)
	}
	if e.UseTotals != nil {
		if trims := q.Hear(set.host.Now(), e.UseTotals, set.host.Map, q.shards); len(trims) > 0 && set.host.Map.UnconfirmedRecovery() == 0 {
			set.store.Propose(shardmap.Command{Trims: trims})
		}
	}
}

// Namespaces describes those under a prefix, with what they use of the shards that this node writes.
func (set *Set) Namespaces(prefix string) *api.NamespaceTable {
	m := set.host.Map
	table := &api.NamespaceTable{Revision: m.TableRevision, Shards: uint32(len(set.shards))}
	for _, s := range set.shards {
		if s.Serving() {
			table.WrittenShards = append(table.WrittenShards, uint32(s.ID))
		}
	}
	for _, a := range set.quotas.Accounts() {
		if !strings.HasPrefix(a.Prefix, prefix) {
			continue
		}
		wire := a.Wire()
		used, known := set.quotas.Used(a, m, set.quotas.shards)
		wire.UsedBytes, wire.Partial, wire.AppendedEvents, wire.AppendedBytes = used, !known, a.Events, a.Bytes
		wire.RefusedForQuota, wire.RefusedForRate = a.RefusedForQuota, a.RefusedForRate
		table.Namespaces = append(table.Namespaces, wire)
	}
	return table
}
