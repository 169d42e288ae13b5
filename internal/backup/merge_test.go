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

// Each old shard has its events at the offsets that are also their times. The stream is in the first.
func TestOtherShardsPutALossNoLaterThanItWas(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offsets   [3][]uint64
		lostUntil [3]uint64
		// The cursor is after b.
		whole, afterCursor string
		overtaken          int
	}{
		"one recovery":             {[3][]uint64{{5, 30, 40}, {1}, {7}}, [3]uint64{20, 20, 20}, "a?bc", "c", 0},
		"a quiet shard's alone":    {[3][]uint64{{25, 30, 40}, {1, 50}, {}}, [3]uint64{0, 20, 0}, "?abc", "c", 0},
		"just after the cursor":    {[3][]uint64{{2, 3, 40}, {9}, {}}, [3]uint64{0, 20, 0}, "ab?c", "c", 0},
		"beyond the cursor's next": {[3][]uint64{{2, 3, 4}, {9}, {}}, [3]uint64{0, 20, 0}, "abc?", "?c?", 1},
	} {
		t.Run(name, func(t *testing.T) {
			all := []*api.BackupPart{
				{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 3}}},
				{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "reader", Next: new(test.offsets[0][1] + 1)}}},
			}
			end := new(api.BackupPart_End)
			for shard, offsets := range test.offsets {
				page := &api.BackupPart_Page{Shard: uint32(shard), LostUntil: test.lostUntil[shard]}
				for i, at := range offsets {
					page.Events = append(page.Events, &api.Event{Stream: "stu"[shard : shard+1], Offset: at, TimeMs: int64(at), Data: []byte{"abc"[i]}})
					end.Events++
				}
				all = append(all, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
			}
			c, _, restored := restore(t, fileOf(t, append(all, &api.BackupPart{Part: &api.BackupPart_End_{End: end}})))
			after, err := c.LoadCursor(t.Context(), "reader")
			check(t, err)
			if whole, rest := read(t, c, ""), read(t, c, after); whole != test.whole || rest != test.afterCursor || len(restored.OvertakenCursors) != test.overtaken {
				t.Errorf("the stream has %q, and %q after the cursor, and %v are overtaken; want %+v", whole, rest, restored.OvertakenCursors, test)
			}
		})
	}
}
