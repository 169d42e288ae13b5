package placement

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A shard's first home writes it, and its second takes over. So ordering each shard's
// homes places the writers, and also plans for the loss of any one node: its shards go
// straight to where they should be, and come back when it does. No history is copied.

const (
	// idleLoad is what a shard costs with no requests, in requests a second. It makes a
	// quiet cluster balance by the number of shards, and not by chance.
	idleLoad = 20
	// Balancing begins when two nodes' loads differ by uneven, as a share of the mean load,
	// and goes on until they differ by even. So a load that hovers near a limit moves nothing.
	uneven = 0.10
	even   = 0.03
)

// A Balancer gathers the load of each shard, on the epoch store's leader.
type Balancer struct {
	Zones WriterZones
	// The present window began at since, and is doublings times doubled.
	since     time.Duration
	doublings int
	// Each shard was reported to serve so many requests in so much time.
	requests []uint64
	measured []time.Duration
	// squares adds up the square of each reported rate, times the seconds for which it held.
	squares []float64
}

// restart forgets the loads, and begins another window.
func (b *Balancer) restart(now time.Duration, shards int) {
	b.since, b.requests, b.measured = now, make([]uint64, shards), make([]time.Duration, shards)
	b.squares = make([]float64, shards)
}

// Add takes a writer's report.
func (b *Balancer) Add(report peer.LoadReport) {
	for _, load := range report.Shards {
		if int(load.Shard) < len(b.requests) {
			b.requests[load.Shard] += load.Requests
			b.measured[load.Shard] += report.Over
			b.squares[load.Shard] += math.Pow(float64(load.Requests), 2) / report.Over.Seconds()
		}
	}
}

// Plan returns better orders for some shards' homes, at the end of a window.
//
// The window doubles after each plan that moves a writer, and halves after each that
// doesn't. So loads that keep shifting are judged by their mean, and are not chased.
// While the whole cluster is overloaded the window starts again: there is no room to
// move work into, and the move itself would add to it.
func (b *Balancer) Plan(now time.Duration, m *shardmap.Map, overloaded bool) []shardmap.Reorder {
	if plan := b.Zones.reorders(m); len(plan) > 0 && !overloaded {
		return plan
	}
	window := timing.ShortestLoadWindow << b.doublings
	if b.measured == nil || overloaded {
		b.restart(now, len(m.Shards))
	}
	if now-b.since < window {
		return nil
	}
	defer b.restart(now, len(m.Shards))
	if slices.Min(b.measured) == 0 {
		return nil // Some shard had no writer, so its load is not known.
	}
	plan := Balance(m, b.loads(), b.Zones)
	switch {
	case !movesWriter(m, plan):
		b.doublings = max(b.doublings-1, 0)
	case window < timing.LongestLoadWindow:
		b.doublings++
	}
	return plan
}

// loads returns each shard's requests a second, and on top a few of their typical standard
// errors. Like idleLoad, that makes the differences that are mere chance too small to act on.
func (b *Balancer) loads() []float64 {
	const standardErrors = 4
	loads := make([]float64, len(b.requests))
	errors := make([]float64, len(b.requests))
	for shard := range loads {
		seconds := b.measured[shard].Seconds()
		rate := float64(b.requests[shard]) / seconds
		variance := max(b.squares[shard]/seconds-rate*rate, 0)
		loads[shard], errors[shard] = rate, math.Sqrt(variance*timing.LoadReport.Seconds()/seconds)
	}
	slices.Sort(errors)
	for shard := range loads {
		loads[shard] += standardErrors * errors[len(errors)/2]
	}
	return loads
}

func movesWriter(m *shardmap.Map, plan []shardmap.Reorder) bool {
	return slices.ContainsFunc(plan, func(r shardmap.Reorder) bool { return r.Homes[0] != m.Shards[r.Shard].Homes[0] })
}

// Balance returns the orders of homes that even out the writers' loads, both with every
// node serving and with any one lost. loads has each shard's requests a second.
func Balance(m *shardmap.Map, loads []float64, zones WriterZones) (plan []shardmap.Reorder) {
	shards := make([]loadedShard, len(m.Shards))
	var total float64
	for id, s := range m.Shards {
		homes, eligible := zones.order(m, s.Homes)
		shards[id] = loadedShard{homes: homes, eligible: eligible, load: idleLoad + loads[id]}
		total += shards[id].load
	}
	mean := total / float64(len(m.Members))
	level(shards, 0, loadsWithout(shards, 0), mean)
	for _, lost := range m.Members {
		its := slices.DeleteFunc(slices.Clone(shards), func(s loadedShard) bool { return slices.Index(s.homes, lost.ID) != 0 })
		level(its, 1, loadsWithout(shards, lost.ID), mean)
	}
	for id, s := range shards {
		if !slices.Equal(s.homes, m.Shards[id].Homes) {
			plan = append(plan, shardmap.Reorder{Shard: record.ShardID(id), Homes: s.homes})
		}
	}
	return plan
}

type loadedShard struct {
	homes []shardmap.NodeID
	// eligible counts the homes at the front that may change places.
	eligible int
	load     float64
}

// loadsWithout returns what each node would write if one were lost, or none for 0.
func loadsWithout(shards []loadedShard, lost shardmap.NodeID) map[shardmap.NodeID]float64 {
	loads := map[shardmap.NodeID]float64{}
	for _, s := range shards {
		if i := slices.IndexFunc(s.homes, func(home shardmap.NodeID) bool { return home != lost }); i >= 0 {
			loads[s.homes[i]] += s.load
		}
	}
	return loads
}

// level swaps the home at a place in some shards for a later one, until loads is even.
// Each step makes the swap that helps most, so few shards move.
func level(shards []loadedShard, place int, loads map[shardmap.NodeID]float64, mean float64) {
	// The work is bounded, since this runs in a turn. What is left waits for the next plan.
	steps := min(len(shards), 1+(1<<16)/(1+len(shards)))
	for tolerance := uneven * mean; steps > 0; tolerance, steps = even*mean, steps-1 {
		var best loadedShard
		var bestHome int
		var bestGain float64
		for _, s := range shards {
			for i := place + 1; i < s.eligible; i++ {
				gap := loads[s.homes[place]] - loads[s.homes[i]]
				// The gain is half of the fall in the sum of the squared loads.
				gain := s.load * (gap - s.load)
				if gap > tolerance && gap-s.load > tolerance/2 && gain > bestGain {
					best, bestHome, bestGain = s, i, gain
				}
			}
		}
		if bestGain == 0 {
			return
		}
		loads[best.homes[place]] -= best.load
		loads[best.homes[bestHome]] += best.load
		best.homes[place], best.homes[bestHome] = best.homes[bestHome], best.homes[place]
	}
}
