package overview

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// A Lag says how recent some nodes' copies of the shards are, taking the best copy of each.
type Lag struct {
	// Behind is an age such that they have synced every older write that was acknowledged, but for the Unknown shards.
	Behind time.Duration
	// Unknown counts the shards for which none of them can say.
	Unknown, Shards int
}

// LagOf returns the Lag of the nodes that have answered.
func LagOf(s client.Status) Lag { return lagAmong(s, func(string) bool { return true }) }

func lagAmong(s client.Status, counts func(addr string) bool) Lag {
	newest := Newest(s)
	best := make(map[uint32]uint64)
	for _, n := range s.Nodes {
		if !counts(n.Address) || !sharesHistory(n, newest) {
			continue
		}
		for _, shard := range n.Shards {
			if other, known := best[shard.Shard]; shard.BehindMs != nil && (!known || *shard.BehindMs < other) {
				best[shard.Shard] = *shard.BehindMs
			}
		}
	}
	lag := Lag{Unknown: len(newest.Shards) - len(best), Shards: len(newest.Shards)}
	for _, ms := range best {
		lag.Behind = max(lag.Behind, time.Duration(ms)*time.Millisecond)
	}
	return lag
}

func summarizeZones(s client.Status) (summaries []*api.ZoneSummary) {
	zoneOf := ZonesOf(Newest(s)).of
	for _, name := range slices.Compact(slices.Sorted(maps.Values(zoneOf))) {
		if name == "" {
			continue
		}
		summary := &api.ZoneSummary{Name: name}
		if lag := lagAmong(s, func(addr string) bool { return zoneOf[addr] == name }); lag.Unknown == 0 {
			summary.BehindMs = new(uint64(lag.Behind.Milliseconds()))
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// SecondsBehind returns the lag of a node's oldest copy among the shards that it is a home of, or +Inf if one is unknown.
func SecondsBehind(n *api.NodeStatus) (seconds float64) {
	for _, shard := range n.Shards {
		if shard.BehindMs != nil {
			seconds = max(seconds, float64(*shard.BehindMs)/1000)
		} else if slices.Contains(shard.Homes, n.Address) {
			return math.Inf(1)
		}
	}
	return seconds
}
