package node

import (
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
func (s *shard) TimeOfDay() time.Time { return s.node.clock.Now() }

func (n *Node) followNamespaces() {
	for _, s := range n.shards[len(n.quotas.shards):] {
		n.quotas.shards = append(n.quotas.shards, s)
	}
	n.quotas.Follow(n.host.Map, n.host.Now())
}

// checkQuota charges an append to its namespace, or refuses it. Making it wait instead
// would hold up all that its client has for the shard, in other namespaces too.
func (s *shard) checkQuota(w *write) verdict {
	if len(w.Events) == 0 {
		return admitted
	}
	switch s.node.quotas.Take(w.Write.Write) {
	case quota.Counting:
		return turnAway(api.Code_RETRY, "the node is still adding up what the namespace holds")
	case quota.OverQuota:
		if s.owesFinalAnswer(w) {
			return refuse(api.Code_OVER_QUOTA)
		}
		return verdict{code: api.Code_FULL, then: sayQuota, message: s.node.quotas.Of(w.Name).QuotaReason}
	case quota.OverRate:
		if s.owesFinalAnswer(w) {
			return refuse(api.Code_OVER_RATE)
		}
		return verdict{code: api.Code_FULL, then: sayRate, message: s.node.quotas.Of(w.Name).RateReason}
	}
	return admitted
}

// owesFinalAnswer reports whether w would otherwise wait for room, ahead of its producer's appends to other namespaces.
func (s *shard) owesFinalAnswer(w *write) bool {
	return w.InDoubt
}

func (n *Node) sweepQuotas(now time.Duration) {
	q := &n.quotas
	if report := q.Sweep(now, n.host.Map, q.shards); report != nil {
		n.host.ToNode(n.store.Leader(), peer.Control).Uses = report
	}
	fills := q.ledger.Answer(now, n.host.Map, func(to shardmap.NodeID, totals *peer.UseTotals) { n.host.ToNode(to, peer.Control).UseTotals = totals })
	if len(fills) > 0 {
		n.store.Propose(shardmap.Command{Fills: fills})
	}
}

func (n *Node) receiveUses(e *peer.Envelope) {
	q := &n.quotas
	if e.Uses != nil {
		q.ledger.Hear(n.host.Now(), e.From.Node, e.Uses)
	}
	if e.UseTotals != nil {
		if trims := q.Hear(n.host.Now(), e.UseTotals, n.host.Map, q.shards); len(trims) > 0 && n.host.Map.UnconfirmedRecovery() == 0 {
			n.store.Propose(shardmap.Command{Trims: trims})
		}
	}
}
