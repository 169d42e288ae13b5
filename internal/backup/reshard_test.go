package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func TestARestoreIntoShardsThatWouldMergeIsRefusedAndClaimsNothing(t *testing.T) {
	t.Parallel()
	withShards := func(shards uint32) []byte {
		return fileOf(t, []*api.BackupPart{
			{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: shards}}},
			{Part: &api.BackupPart_End_{End: new(api.BackupPart_End)}},
		})
	}
	c, _ := start(t, 6)
	for _, shards := range []uint32{4, 7, 12} {
		_, err := restoreInto(t, c, withShards(shards), quiet)
		if want := fmt.Sprintf("--shards %d, or a multiple", shards); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a backup of %d shards gave %v", shards, err)
		}
	}
	if err := new(Contents).add(&api.BackupPart{Part: &api.BackupPart_Header_{Header: new(api.BackupPart_Header)}}); !errors.Is(err, ErrDamaged) {
		t.Errorf("a backup of no shards gave %v", err)
	}
	_, err := restoreInto(t, c, withShards(3), quiet)
	check(t, err)
}

func TestALossGoesToEveryShardThatGetsStreamsOfItsOwn(t *testing.T) {
	for _, n := range [][2]int{{4, 4}, {4, 8}, {4, 12}, {6, 18}} {
		var want []uint32
		for i := range 1000 {
			if name := fmt.Sprint(i); api.ShardOf(name, n[0]) == 3 {
				want = append(want, api.ShardOf(name, n[1]))
			}
		}
		slices.Sort(want)
		r := &restoring{cluster: client.Cluster{Shards: n[1]}, contents: &Contents{Shards: uint32(n[0])}}
		if !slices.Equal(r.heirsOf(3), slices.Compact(want)) {
			t.Errorf("from %d shards to %d, the heirs are %v", n[0], n[1], r.heirsOf(3))
		}
	}
}

// The stream has the events a, b and c, and its cursor is after b. The other old shard has a loss that is none of its business.
func TestMoreShardsPutALossWhereItWas(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offsets            [3]uint64
		lostUntil          uint64
		whole, afterCursor string
		overtaken          int
	}{
		"only the other's":         {[3]uint64{25, 30, 40}, 0, "abc", "c", 0},
		"before the cursor":        {[3]uint64{5, 30, 40}, 20, "a?bc", "c", 0},
		"just after the cursor":    {[3]uint64{2, 3, 40}, 20, "ab?c", "??c", 1},
		"beyond the cursor's next": {[3]uint64{2, 3, 4}, 20, "abc?", "?c?", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own := &api.BackupPart_Page{Shard: api.ShardOf("s", 2), LostUntil: test.lostUntil}
			for i, at := range test.offsets {
				own.Events = append(own.Events, &api.Event{Stream: "s", Offset: at, Data: []byte{"abc"[i]}})
			}
			c, _ := start(t, 6)
			restored, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
				{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 2}}},
				{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "reader", Shard: own.Shard, Next: new(test.offsets[1] + 1)}}},
				{Part: &api.BackupPart_Page_{Page: own}},
				{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Shard: 1 - own.Shard, LostUntil: 35}}},
				{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 3}}},
			}), quiet)
			check(t, err)
			after, err := c.LoadCursor(t.Context(), "reader")
			check(t, err)
			if whole, rest := read(t, c, ""), read(t, c, after); whole != test.whole || rest != test.afterCursor || len(restored.OvertakenCursors) != test.overtaken {
				t.Errorf("the stream has %q, and %q after the cursor, and %v are overtaken; want %+v", whole, rest, restored.OvertakenCursors, test)
			}
		})
	}
}

func TestAStreamsCursorStaysExactThroughTwoChangesOfShards(t *testing.T) {
	const streams, passed = 12, 120
	events, ends := make([]*api.Event, 2*passed), make([]uint64, 2)
	for i := range events {
		stream := fmt.Sprint("s", i%streams)
		shard := api.ShardOf(stream, len(ends))
		events[i], ends[shard] = &api.Event{Stream: stream, Offset: ends[shard]}, ends[shard]+1
	}
	var cursors []*api.BackupPart_SavedCursor
	for _, e := range events[passed-streams : passed] {
		cursors = append(cursors, &api.BackupPart_SavedCursor{Shard: api.ShardOf(e.Stream, len(ends)), Next: new(e.Offset + 1)})
	}
	reshard(events, cursors, 2, 4)
	reshard(events, cursors, 4, 12)
	for i, e := range events {
		if ahead := e.Offset >= cursors[i%streams].Nexts[api.ShardOf(e.Stream, 12)]; ahead != (i >= passed) {
			t.Errorf("event %d is ahead of its stream's cursor: %t", i, ahead)
		}
	}
}

// reshard moves events and cursors as a restore does that takes a page of each shard in turn.
func reshard(events []*api.Event, cursors []*api.BackupPart_SavedCursor, from, to int) {
	r := &restoring{cluster: client.Cluster{Shards: to}, starts: make([]uint64, to), contents: &Contents{Shards: uint32(from), shards: make([]shardContents, from), Cursors: cursors}}
	r.followPlaces()
	for old := range uint32(from) {
		for _, e := range events {
			if offset := *r.ends[r.cluster.ShardOf(e.Stream)]; api.ShardOf(e.Stream, from) == old {
				*r.sending(old, e) = offset + 1
				e.Offset = offset
			}
		}
	}
	for i, cursor := range cursors {
		cursors[i] = &api.BackupPart_SavedCursor{Nexts: r.moveCursor(cursor).nexts}
	}
}
