package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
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
	nodes   map[shardmap.NodeID]*tally
	// easedAt has the nodes that load was taken off, and the cluster's requests a second at the time.
	easedAt map[shardmap.NodeID]float64
}

// restart forgets the loads, and begins another window.
func (b *Balancer) restart(now time.Duration, shards int) {
	b.since, b.requests, b.measured = now, make([]uint64, shards), make([]time.Duration, shards)
	b.squares, b.nodes = make([]float64, shards), map[shardmap.NodeID]*tally{}
}

// tallyOf needs a window to have begun.
func (b *Balancer) tallyOf(id shardmap.NodeID) *tally {
	if b.nodes[id] == nil {
		b.nodes[id] = &tally{wrote: map[record.ShardID]int{}}
	}
	return b.nodes[id]
}

// Observe takes a sample of each node's strain.
func (b *Balancer) Observe(v *health.View) {
	for i := range v.Members {
		if m := &v.Members[i]; m.Usable && !m.Relieved && b.nodes != nil {
			b.tallyOf(m.ID).observe(m)
		}
	}
}

// Add takes a writer's report.
func (b *Balancer) Add(from shardmap.NodeID, report peer.LoadReport) {
	if b.nodes == nil {
		return
	}
	writer := b.tallyOf(from)
	writer.reports++
	for _, load := range report.Shards {
		if int(load.Shard) < len(b.requests) {
			writer.wrote[load.Shard]++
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
// A plan that eases a node is soon followed up, unless it gives load back to one that was eased.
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
	loads := b.loads()
	strains, total := b.strains(m, loads)
	plan, eased := Balance(m, loads, strains, b.Zones)
	givesBack := slices.ContainsFunc(plan, func(r shardmap.Reorder) bool {
		return r.Homes[0] != m.Shards[r.Shard].Homes[0] && b.easedAt[r.Homes[0]] > 0
	})
	for _, id := range eased {
		b.easedAt[id] = total
	}
	switch {
	case len(eased) > 0 && !givesBack:
		b.doublings = 0
	case !movesWriter(m, plan):
		b.doublings = max(b.doublings-1, 0)
	case window < timing.LongestLoadWindow:
		b.doublings++
	}
	return plan
}

// strains returns those of the nodes that were measured in most of the window, and the cluster's requests a second.
// It forgets the easing of nodes that have left, or that was for a load which has passed.
func (b *Balancer) strains(m *shardmap.Map, loads []float64) (strains Strains, total float64) {
	replicated := map[shardmap.NodeID]float64{}
	for id, s := range m.Shards {
		rate := idleLoad + loads[id]
		total += rate
		for _, home := range s.Homes {
			replicated[home] += rate
		}
	}
	most := int(slices.Max(b.measured)/timing.LoadReport) / 2
	strains, easedAt := Strains{}, map[shardmap.NodeID]float64{}
	for _, member := range m.Members {
		if at, eased := b.easedAt[member.ID]; eased && total > forgetAt*at {
			easedAt[member.ID] = at
		}
		if t := b.tallyOf(member.ID); t.samples > most && t.reports > most {
			strains[member.ID] = t.fit(loads, replicated[member.ID])
			strains[member.ID].Eased = easedAt[member.ID] > 0
		}
	}
	b.easedAt = easedAt
	return strains, total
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
// It also returns the nodes that it has taken writers off for their strain.
func Balance(m *shardmap.Map, loads []float64, strains Strains, zones WriterZones) (plan []shardmap.Reorder, eased []shardmap.NodeID) {
	shards := make([]loadedShard, len(m.Shards))
	var total float64
	for id, s := range m.Shards {
		homes, eligible := zones.order(m, s.Homes)
		shards[id] = loadedShard{homes: homes, eligible: eligible, load: idleLoad + loads[id]}
		total += shards[id].load
	}
	mean := total / float64(len(m.Members))
	spread := func(shards []loadedShard, place int, loads map[shardmap.NodeID]float64) map[shardmap.NodeID]float64 {
		strains.level(shards, place, loads, mean)
		return strains.ease(shards, place, loads, mean)
	}
	eased = slices.Sorted(maps.Keys(spread(shards, 0, loadsWithout(shards, 0))))
	for _, lost := range m.Members {
		its := slices.DeleteFunc(slices.Clone(shards), func(s loadedShard) bool { return slices.Index(s.homes, lost.ID) != 0 })
		spread(its, 1, loadsWithout(shards, lost.ID))
	}
	for id, s := range shards {
		if !slices.Equal(s.homes, m.Shards[id].Homes) {
			plan = append(plan, shardmap.Reorder{Shard: record.ShardID(id), Homes: s.homes})
		}
	}
	return plan, eased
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

// A swap exchanges the home at some place in a shard for a later one.
type swap struct {
	shard loadedShard
	later int
	gain  float64
}

// consider replaces w by a swap that gains more.
func (w *swap) consider(s loadedShard, later int, gain float64) {
	if gain > w.gain {
		*w = swap{s, later, gain}
	}
}

func (w *swap) make(place int, loads map[shardmap.NodeID]float64) {
	homes := w.shard.homes
	loads[homes[place]] -= w.shard.load
	loads[homes[w.later]] += w.shard.load
	homes[place], homes[w.later] = homes[w.later], homes[place]
}

// stepsFor bounds the swaps, since they are found in a turn. What is left waits for the next plan.
func stepsFor(shards []loadedShard) int { return min(len(shards), 1+(1<<16)/(1+len(shards))) }

// level swaps the home at a place in some shards for a later one, until loads is as even as the strains allow.
// Each step makes the swap that helps most, so few shards move.
func (ss Strains) level(shards []loadedShard, place int, loads map[shardmap.NodeID]float64, mean float64) {
	for tolerance, steps := uneven*mean, stepsFor(shards); steps > 0; tolerance, steps = even*mean, steps-1 {
		var best swap
		for _, s := range shards {
			for i := place + 1; i < s.eligible; i++ {
				from, to := s.homes[place], s.homes[i]
				gap := loads[from] - loads[to]
				// The gain is half of the fall in the sum of the squared loads.
				gain := s.load * (gap - s.load)
				if gap > tolerance && gap-s.load > tolerance/2 && gain > best.gain && ss.allows(s.load, from, to, loads) {
					best = swap{s, i, gain}
				}
			}
		}
		if best.gain == 0 {
			return
		}
		best.make(place, loads)
	}
}
