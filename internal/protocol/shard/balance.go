package shard

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Each writer counts its shards' requests and reports them to the epoch store's leader,
// which reorders homes to even out the load. The writers then move by themselves.

type loads struct {
	reportedAt time.Duration
	// balancer is used while this node leads the epoch store.
	balancer placement.Balancer
}

// balance does this node's part, as a writer and as the leader.
func (set *Set) balance(now time.Duration) {
	l, leader := &set.loads, set.store.Leader()
	if now-l.reportedAt < timing.LoadReport {
		return
	}
	report := &peer.LoadReport{Over: now - l.reportedAt}
	for _, s := range set.shards {
		if s.Serving() {
			report.Shards = append(report.Shards, peer.ShardLoad{Shard: s.ID, Requests: s.requests})
		}
		s.requests = 0
	}
	if l.reportedAt != 0 {
		set.host.ToNode(leader, peer.Control).Loads = report
	}
	l.reportedAt = now

	l.balancer.Zones = set.tuning.WriterZones
	if leader != set.host.ID() {
		l.balancer = placement.Balancer{}
		return
	}
	view := set.detector.View()
	l.balancer.Observe(view)
	plan := l.balancer.Plan(now, set.host.Map, view.Overloaded() && !view.Any(placement.HasRoomToWrite))
	if len(plan) > 0 {
		set.host.Count(coverage.Balanced)
		set.host.Log.Info("reordering homes to even out the load", "shards", len(plan))
		set.store.Propose(shardmap.Command{Reorders: plan})
	}
}
