package dispatch

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// fewStreams is the most that a status counts in one dispatcher. Those with more are counted by their
// sweeps, at different times, since counting every stream of every group would make one turn too long.
const fewStreams = 16

// Summaries returns each group's lag in the shards that this node writes.
func (gs *Groups) Summaries() (all []*api.GroupSummary) {
	for _, g := range gs.all {
		if g.definition.GetGeneration() == 0 {
			continue
		}
		summary := &api.GroupSummary{
			Group: g.name, Streams: g.definition.Streams, Members: uint32(len(g.roster.members)), Lag: new(api.GroupLag), Shards: uint32(len(g.dispatchers)),
		}
		for _, d := range g.dispatchers {
			if d.countedLag == nil {
				summary.Lag.Add(d.countLag())
			} else {
				summary.Lag.Add(d.countedLag)
			}
		}
		all = append(all, summary)
	}
	return all
}

// Streams returns how many streams the node keeps in memory, for all its groups.
func (gs *Groups) Streams() int { return gs.idleStreams + gs.busyStreams.Total() }

func (d *dispatcher) sweepLag(now time.Duration) {
	const turns = 8
	if len(d.list)+len(d.dormant) <= fewStreams {
		d.countedLag = nil
	} else if d.countedLag == nil || now >= d.countLagAt {
		d.countedLag, d.countLagAt = d.countLag(), now+timing.GroupLagAge-time.Duration(d.shard.id%turns+1)*timing.Sweep
	}
}
