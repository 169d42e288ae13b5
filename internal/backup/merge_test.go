package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func TestARestoreIntoFewerShardsKeepsEveryTime(t *testing.T) {
	t.Parallel()
	times := [][]int64{{0, 10, 40, 40, 90, 91}, {20, 30, 40, 0, 50, 95}, {1, 2, 3, 4, 5, 6}}
	all := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 3}}}}
	for first := 0; first < 6; first += 2 {
		for shard := range times {
			page := &api.BackupPart_Page{Shard: uint32(shard)}
			for i := first; i < first+2; i++ {
				page.Events = append(page.Events, &api.Event{Stream: fmt.Sprint(shard), Offset: uint64(i), TimeMs: times[shard][i]})
			}
			all = append(all, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
		}
	}
	c, _, _ := restore(t, fileOf(t, append(all, &api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 18}}})))
	for shard, want := range times {
		page, err := c.Read(t.Context(), fmt.Sprint(shard), client.ReadOptions{})
		check(t, err)
		if !slices.EqualFunc(page.Events, want, func(e client.Event, ms int64) bool { return e.UnixMs() == ms }) {
			t.Errorf("the events with the times %v came back as %v", want, page.Events)
		}
	}
}

func TestALossGoesToEveryShardThatGetsStreamsOfItsOwn(t *testing.T) {
	for _, n := range [][2]int{{4, 4}, {4, 8}, {8, 4}, {8, 3}, {6, 4}} {
		var want []uint32
		for i := range 1000 {
			if name := fmt.Sprint(i); api.ShardOf(name, n[0]) == 3 {
				want = append(want, api.ShardOf(name, n[1]))
			}
		}
		if slices.Sort(want); !slices.Equal(heirsOf(3, n[0], n[1]), slices.Compact(want)) {
			t.Errorf("from %d shards to %d, the heirs are %v", n[0], n[1], heirsOf(3, n[0], n[1]))
		}
	}
}
