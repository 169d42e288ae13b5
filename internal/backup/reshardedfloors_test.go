package backup

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestAFloorStaysAfterALossInMoreShards(t *testing.T) {
	t.Parallel()
	stream := nameIn(0, "short/new")
	c := restorePages(t, 2, &api.BackupPart_Page{LostUntil: 10},
		&api.BackupPart_Page{Events: []*api.Event{{Stream: stream, Offset: 20}}, Removed: Risen(record.Floors{{}, {Prefix: "short/", Offset: 15}})})
	if err := readThrough(t, c, stream); err != nil {
		t.Errorf("the loss had expired, and the stream gives %v", err)
	}
}

// nameIn returns one that belongs to a shard of two.
func nameIn(shard uint32, name string) string {
	for api.ShardOf(name, 2) != shard {
		name += "+"
	}
	return name
}

// In both old shards short/ has expired up to offset 15, and has an event at 20. The default namespace has lost nothing to retention.
func TestAFloorInMoreShardsPassesOnlyTheLossesThatItHadPassed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		losses [2][]uint64
		met    [2]int
	}{
		{[2][]uint64{{10}, {}}, [2]int{0, 0}},
		{[2][]uint64{{10}, {10}}, [2]int{0, 0}},
		{[2][]uint64{{10}, {18}}, [2]int{0, 1}},
		{[2][]uint64{{18}, {10}}, [2]int{1, 0}},
		{[2][]uint64{{10, 18}, {10}}, [2]int{1, 0}},
	} {
		t.Run(fmt.Sprint(test.losses), func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			parts := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 2}}}}
			for shard := range uint32(2) {
				for _, end := range test.losses[shard] {
					parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Shard: shard, LostUntil: end}}})
				}
				long, short := nameIn(shard, "long"), nameIn(shard, "short/a")
				parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{
					Shard:   shard,
					Events:  []*api.Event{{Stream: long, Offset: 1, TimeMs: 1}, {Stream: long, Offset: 13, TimeMs: 2}, {Stream: short, Offset: 20, TimeMs: 3}},
					Removed: append(Risen(record.Floors{{}, {Prefix: "short/", Offset: 15}}), &api.BackupPart_Floor{Name: short, Offset: 1}),
				}}}, &api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: short, Shard: shard, Next: new(uint64(19))}}})
			}
			end := &api.BackupPart_End{Events: 6, Namespaces: []*api.Namespace{{RetentionMs: 1e7}, {Prefix: "short/", RetentionMs: 1e7}}}
			c, _ := start(t, 4)
			_, err := restoreInto(t, c, fileOf(t, append(parts, &api.BackupPart{Part: &api.BackupPart_End_{End: end}})), quiet)
			check(t, err)
			for shard := range uint32(2) {
				short := nameIn(shard, "short/a")
				if events, met := countThrough(t, c, short, ""); events != 1 || met != test.met[shard] {
					t.Errorf("%s has %d events and %d losses, want 1 and %d", short, events, met, test.met[shard])
				}
				saved, err := c.Get(ctx, short)
				check(t, err)
				if events, met := countThrough(t, c, short, client.Cursor(saved.Data)); events != 1 || met != 0 {
					t.Errorf("the cursor of %s is followed by %d events and %d losses", short, events, met)
				}
				if events, met := countThrough(t, c, nameIn(shard, "long"), ""); events != 2 || (met == 0) != (len(test.losses[shard]) == 0) {
					t.Errorf("a stream of the default namespace has %d events and %d losses", events, met)
				}
			}
		})
	}
}

func TestAnExpiredLossWaitsForNoLaterOneBeyondAFloor(t *testing.T) {
	t.Parallel()
	stream, floors := nameIn(1, "short/a"), Risen(record.Floors{{}, {Prefix: "short/", Offset: 15}})
	c := restorePages(t, 2,
		&api.BackupPart_Page{LostUntil: 10, Removed: floors, Events: []*api.Event{{Stream: nameIn(0, "long"), Offset: 12, TimeMs: 2}}},
		&api.BackupPart_Page{Shard: 1, LostUntil: 25, Removed: floors, Events: []*api.Event{{Stream: stream, Offset: 20, TimeMs: 1}, {Stream: stream, Offset: 21, TimeMs: 3}}})
	if events, met := countThrough(t, c, stream, ""); events != 2 || met != 1 {
		t.Errorf("the stream has %d events and %d losses", events, met)
	}
}

func TestAFloorStaysAfterALossThoughAnotherShardKeptOlderEvents(t *testing.T) {
	t.Parallel()
	stream := nameIn(0, "short/new")
	c := restorePages(t, 2, &api.BackupPart_Page{
		LostUntil: 10, Removed: Risen(record.Floors{{}, {Prefix: "short/", Offset: 15}}),
		Events: []*api.Event{{Stream: nameIn(0, "long"), Offset: 1, TimeMs: 2}, {Stream: stream, Offset: 20, TimeMs: 3}},
	}, &api.BackupPart_Page{Shard: 1, Events: []*api.Event{{Stream: nameIn(1, "short/old"), TimeMs: 1}}})
	if err := readThrough(t, c, stream); err != nil {
		t.Errorf("the loss had expired, and the stream gives %v", err)
	}
}

// countThrough reads a stream to its end, past any losses.
func countThrough(t *testing.T, c *client.Client, stream string, after client.Cursor) (events, losses int) {
	for {
		page, err := c.Read(t.Context(), stream, client.ReadOptions{After: after})
		if gap, isGap := errors.AsType[*client.GapError](err); isGap && errors.Is(err, client.ErrLost) {
			after, losses = gap.Resume, losses+1
			continue
		}
		check(t, err)
		if after, events = page.Cursor(), events+len(page.Events); !page.More {
			return events, losses
		}
	}
}
