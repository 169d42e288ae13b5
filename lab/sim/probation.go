package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// departures counts, from the maps alone, how often a shard was driven out after it had
// come back. It asks no node, so a node that waits for longer than this justifies is caught.
type departures struct {
	count int
	// lastAt is when the last was counted, and away is set until the shard moves back.
	lastAt time.Duration
	away   bool
	// leftSlowWriter is set once it has left one.
	leftSlowWriter bool
}

// note takes the reason for which an epoch has just begun.
func (d *departures) note(reason shardmap.Reason, now time.Duration) {
	switch reason {
	case shardmap.NoReason, shardmap.FirstEpoch:
	case shardmap.WriterMovingHome, shardmap.ReplicaMovingHome:
		d.away = false
	default:
		// A shard leaves its first slow writer without a wait, so that is a fault of its own however soon it comes.
		firstSlow := reason == shardmap.WriterSlow && !d.leftSlowWriter
		d.leftSlowWriter = d.leftSlowWriter || firstSlow
		separate := d.count == 0 || now-d.lastAt >= timing.Probation || firstSlow
		if separate && (!d.away || reason == shardmap.WriterSlow) {
			d.count, d.lastAt = d.count+1, now
		}
		d.away = reason != shardmap.FollowerLeftBehind
	}
}

// noteDepartures takes the map after the one that the process has seen. A node that learns of a
// departure late can count it as a fault of its own, where the cluster's first sight of it doesn't.
func (p *process) noteDepartures(m *shardmap.Map) {
	if p.seen == nil || len(p.seen.Shards) != len(m.Shards) {
		p.departures = map[int]departures{}
		return
	}
	for id, s := range m.Shards {
		if d := p.departures[id]; p.seen.Shards[id].Open().Epoch != s.Open().Epoch {
			d.note(s.Open().Reason, p.cluster.Now())
			p.departures[id] = d
		}
	}
}

// probation returns the longest that the shard may wait for a home that is well.
func (d *departures) probation() time.Duration {
	probation := timing.Probation
	for range d.count - 1 {
		probation = min(2*probation, timing.LongestProbation)
	}
	return probation
}

// SettleAfterProbation is Settle for a cluster whose shards may have left their homes so
// often that a probation outlasts Patience. Only the move home of such a shard gets longer.
// Within Patience it must be served, and all else must be as Settle wants.
func (c *Cluster) SettleAfterProbation() {
	c.t.Helper()
	c.awaitAfterProbation("the cluster to settle", c.unsettled)
}

// AwaitRepair waits until the cluster is not Exposed. A home that is on probation gets the
// open epoch's records only once that is over, so those alone may take longer than Patience.
func (c *Cluster) AwaitRepair() {
	c.t.Helper()
	c.awaitAfterProbation("repair", c.exposed)
}

func (c *Cluster) awaitAfterProbation(what string, pending func(mayBeAway func(shard int) bool) error) {
	c.t.Helper()
	began := c.Now()
	// The last fault may yet drive a shard out: a disk that was stuck takes seconds to be found well.
	for c.Now() < began+recovery && pending(noShard) != nil {
		c.Run(50 * time.Millisecond)
	}
	allowed := make([]time.Duration, len(c.departures))
	for id, d := range c.departures {
		limit := func(d departures) time.Duration { return max(d.lastAt-began, 0) + d.probation() + recovery }
		allowed[id] = max(limit(d), Patience)
		for _, n := range c.Nodes {
			if n.Running() {
				allowed[id] = max(allowed[id], limit(n.process.departures[id]))
			}
		}
	}
	limits := slices.Compact(slices.Sorted(slices.Values(append(allowed, Patience))))
	for _, limit := range limits {
		c.awaitUntil(began+limit, what, func() error {
			return pending(func(shard int) bool { return allowed[shard] > limit })
		})
	}
}
