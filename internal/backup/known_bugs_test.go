package backup

import (
	"fmt"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestAStreamsCursorStaysExactThroughTwoChangesOfShards(t *testing.T) {
	if knownbug.Expect(t, "twice-resharded-cursor-repeats", `the cursor repeats \d+ events`) {
		return
	}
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
	reshard(events, cursors, 4, 3)
	var repeated int
	for i, e := range events[:passed] {
		if e.Offset >= cursors[i%streams].Nexts[api.ShardOf(e.Stream, 3)] {
			repeated++
		}
	}
	if repeated > 0 {
		t.Errorf("the cursor repeats %d events", repeated)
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

func TestAFloorStaysAfterALossThoughAnotherShardKeptOlderEvents(t *testing.T) {
	if knownbug.Expect(t, "merged-shards-put-floors-before-a-loss", `the loss had expired, and the stream gives every copy`) {
		return
	}
	stream := nameIn(0, "short/new")
	c := restorePages(t, 2, &api.BackupPart_Page{
		LostUntil: 10, Removed: Risen(record.Floors{{}, {Prefix: "short/", Offset: 15}}),
		Events: []*api.Event{{Stream: nameIn(0, "long"), Offset: 1, TimeMs: 2}, {Stream: stream, Offset: 20, TimeMs: 3}},
	}, &api.BackupPart_Page{Shard: 1, Events: []*api.Event{{Stream: nameIn(1, "short/old"), TimeMs: 1}}})
	if err := readThrough(t, c, stream); err != nil {
		t.Errorf("the loss had expired, and the stream gives %v", err)
	}
}

func TestAnExpiredStreamGivesItsHeadAfterALoss(t *testing.T) {
	if knownbug.Expect(t, "read-last-gives-no-head-after-a-loss", `the head is "": .*every copy`) {
		return
	}
	c := restorePages(t, 1, &api.BackupPart_Page{
		Removed: []*api.BackupPart_Floor{{IsPrefix: true, Offset: 1}, {Name: "order", Offset: 1}},
		LeftOut: []*api.BackupPart_Floor{{Name: "other", Offset: 3}},
	})
	if page, err := c.ReadLast(t.Context(), "order", 1, 0); err != nil || page.Last == "" {
		t.Errorf("the head is %q: %v", page.Last, err)
	}
}
