package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func TestAShardThatSwapsAllItsHomesKeepsItsHistory(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Shards: 9, Zones: 3})
	shard := s.ShardOf(orders)
	shards := s.Leader().Status().Shards
	other := slices.IndexFunc(shards, func(other *api.ShardStatus) bool {
		return !slices.ContainsFunc(other.Homes, func(home string) bool { return slices.Contains(shards[shard].Homes, home) })
	})
	swap := &api.Admin{SwapHomes: []*api.ShardStatus{{Shard: uint32(shard), Homes: shards[shard].Homes}, {Shard: uint32(other), Homes: shards[other].Homes}}}
	before, after := s.Replicas(shard), s.Replicas(record.ShardID(other))
	events := s.saveMany(20)
	s.client.Admin(s.Leader(), swap).Must()
	before[0].Restart()
	events = append(events, s.saveMany(20)...)
	s.client.Admin(after[0], swap).Must() // A repeat must not swap them back.
	s.until(func() bool {
		return !slices.ContainsFunc(after, func(n *sim.Node) bool { return !slices.Contains(s.Replicas(shard), n) }) &&
			!slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Status().Incomplete != "" })
	})
	s.Isolate(before...)
	s.expect(slices.Equal(s.client.Read(orders), events), "the new homes lack events")
}

func TestWritersKeepToTheirZonesWhileTheyCan(t *testing.T) {
	const shards = 12
	s := begin(t, sim.Config{Nodes: 6, Shards: shards, Zones: 3, Tuning: node.Tuning{WriterZones: []string{"zone0", "zone1"}}})
	writes := func(zone string) (count int) {
		for shard := range record.ShardID(shards) {
			if s.Writer(shard).Zone() == zone {
				count++
			}
		}
		return count
	}
	s.RunUntil(5*time.Minute, func() bool { return writes("zone2") == 0 && writes("zone0") >= 5 && writes("zone1") >= 5 })
	s.Unplug(slices.DeleteFunc(slices.Clone(s.Nodes), func(n *sim.Node) bool { return n.Zone() != "zone0" })...)
	s.until(func() bool { return writes("zone1") == shards })
	s.saveMany(1)
}
