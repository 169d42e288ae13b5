package shardmap

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
)

func homesOn(m *Map, id NodeID) (count int) {
	for _, s := range m.Shards {
		if slices.Contains(s.Homes, id) {
			count++
		}
	}
	return count
}

func TestANewNodeGetsItsShareOfItsZonesShards(t *testing.T) {
	for _, nodes := range []int{3, 4, 5, 6} {
		before := cluster(nodes, 3, 256)
		before.Settings.Version = api.ClusterVersion5
		after := change(before, Join, 100)
		inZone := (nodes+2)/3 + 1
		got, want := homesOn(after, 100), 256/inZone
		if got < want || got > want+1 || movedHomes(before, after) != got {
			t.Errorf("beside %d nodes it got %d shards and not %d, and %d homes moved", nodes, got, want, movedHomes(before, after))
		}
	}
}

// Homes then move by whole copysets, of which each zone's nodes share as many as there are nodes.
func TestANewNodeOfALargeClusterGetsItsShareOfItsZonesCopysets(t *testing.T) {
	for nodes := SmallCluster; nodes <= 30; nodes++ {
		before := cluster(nodes, 3, 1024)
		before.Settings.Version = api.ClusterVersion5
		sets, inZone := nodes+1, (nodes+2)/3+1
		if got, least := homesOn(change(before, Join, 100), 100), sets/inZone*(1024/sets); got < least {
			t.Errorf("beside %d nodes it got %d shards, and not at least %d", nodes, got, least)
		}
	}
}

// Each node replays the log for itself, and those of an older release must come to the same homes.
func TestAnOlderClusterPlacesANewNodeAsItsReleaseDid(t *testing.T) {
	before := cluster(6, 3, 256)
	before.Settings.Version = api.ClusterVersion4
	if got := homesOn(change(before, Join, 100), 100); got > 10 {
		t.Errorf("it got %d shards", got)
	}
}
