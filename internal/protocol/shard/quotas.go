package shard

import (
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/quota"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// quotas joins package quota to the node.
type quotas struct {
	quota.Meter
	// ledger is used while this node leads the epoch store.
	ledger quota.Ledger
	shards []quota.Shard
}

// UsedFrom implements quota.Shard.
func (s *shard) UsedFrom(entry string, from record.Offset, roundUp bool) (uint64, bool) {
	return s.History.UsedFrom(entry, from, roundUp)
}

// RemovedAt implements quota.Shard.
func (s *shard) RemovedAt(entry string) time.Duration { return s.History.RemovedAt(entry) }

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

// owesFinalAnswer reports whether w would otherwise wait for room, ahead of its producer's appends to other namespaces.
func (s *shard) owesFinalAnswer(w *write) bool {
	return w.InDoubt
}

func (set *Set) sweepQuotas(now time.Duration) {
	q := &set.quotas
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
