package backup

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/operator"
)

func TestHeadsAndTrimmedStartsOutlastRestores(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"cluster", "disks", "archive"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			ctx, archive := t.Context(), "file://"+t.TempDir()
			c, cluster := start(t, 2, "--archive", archive, "--pack-after", "200ms", "--retention", "1s")
			appendTo := func(stream string) client.Cursor {
				ack, err := c.Append(ctx, stream, []byte("x"))
				check(t, err)
				return ack.Cursor()
			}
			appendTo("deleted")
			_, err := c.DeleteStream(ctx, "deleted", nil)
			check(t, err)
			appendTo("expired")
			for more := true; more; time.Sleep(20 * time.Millisecond) {
				page, err := c.ReadLast(ctx, "expired", 1, 0)
				check(t, err)
				more = len(page.Events) > 0
			}
			check(t, c.SetNamespace(ctx, "", client.NamespaceOptions{Retention: time.Hour}))
			_, err = c.TrimStream(ctx, "finished", appendTo("finished"))
			check(t, err)
			neighbour := "n" // Its upload follows a snapshot that has the floor.
			for api.ShardOf(neighbour, 2) != api.ShardOf("expired", 2) {
				neighbour += "n"
			}
			appendTo(neighbour)
			expect := map[string]string{}
			for _, name := range []string{"deleted", "expired", "finished"} {
				expect[name], err = observe(ctx, c, name)
				check(t, err)
			}

			file := take(t, c, quiet)
			if from == "disks" {
				file = salvage(t, cluster, "")
			} else if from == "archive" {
				file = salvage(t, cluster, archive)
			}
			for _, shards := range []int{2, 6} {
				c, _ = start(t, shards)
				if shards == 6 { // The backup knows nothing of this one's floor.
					check(t, c.SetNamespace(ctx, "exp", client.NamespaceOptions{Retention: time.Hour, Confirm: true}))
				}
				done, err := restoreInto(t, c, file, quiet)
				if check(t, err); done.Events != 1 || done.TrimmedShards > 0 {
					t.Errorf("the restore gave %+v", done)
				}
				for _, name := range []string{"deleted", "expired", "finished"} {
					if got, err := observe(ctx, c, name); got != expect[name] {
						t.Errorf("in %d shards, %s has %s (%v), and had %s", shards, name, got, err, expect[name])
					}
				}
				file = take(t, c, quiet)
			}
			for _, name := range []string{"expired", "finished"} {
				if _, err := c.AppendIf(ctx, name, "", nil); !errors.Is(err, client.ErrConflict) {
					t.Errorf("beginning %s again gave %v", name, err)
				}
				page, err := c.ReadLast(ctx, name, 1, 0)
				check(t, err)
				_, err = c.AppendIf(ctx, name, page.Last, nil)
				check(t, err)
			}
		})
	}
}

func TestNoReaderGetsARestoredHead(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	page := &api.BackupPart_Page{
		Events:  []*api.Event{{Stream: "cut", Offset: 5, TimeMs: 1000}, {Stream: "cut", Offset: 6, TimeMs: 2000}, {Stream: "whole", Offset: 7, TimeMs: 3000}},
		Removed: []*api.BackupPart_Floor{{Name: "old/", IsPrefix: true, Offset: 2}, {Name: "old/s", Offset: 1}, {Name: "cut", Offset: 3}, {Name: "gone", Offset: 4, Deleted: true}},
	}
	c, _ := start(t, 1)
	_, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: page}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 3, Namespaces: []*api.Namespace{{RetentionMs: 1e7}, {Prefix: "old/", RetentionMs: 1e7}}}}},
	}), quiet)
	check(t, err)
	for since, want := range map[int64]int{0: 3, 500: 3, 1500: 2} {
		got, err := c.ReadShard(ctx, 0, client.ReadOptions{Since: time.UnixMilli(since)})
		if check(t, err); len(got.Events) != want {
			t.Errorf("since %d the shard has %+v", since, got.Events)
		}
	}
	for stream, want := range map[string]bool{"old/s": true, "cut": true, "whole": false} {
		got, err := c.ReadLast(ctx, stream, 5, 0)
		if check(t, err); got.StartMayBeTrimmed != want || got.Last == "" {
			t.Errorf("%s ends with %+v", stream, got)
		}
	}
	if _, err := operator.New(c).RestoreTrim(ctx, "whole", false); !errors.Is(err, client.ErrConflict) {
		t.Errorf("after the restore, its kind of trim gave %v", err)
	}
}

func TestARestoreKeepsAStartThatIsStillAhead(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	old, _ := start(t, 1)
	page, err := old.Read(ctx, "s", client.ReadOptions{Since: time.Now().Add(time.Hour)})
	check(t, err)
	_, err = old.SaveCursor(ctx, "reader", page.Cursor())
	check(t, err)
	check(t, old.CreateGroup(ctx, client.Group{Name: "workers"}, client.StartAt(time.Now().Add(time.Hour))))
	file := take(t, old, quiet)
	for _, shards := range []int{1, 2} {
		c, _ := start(t, shards)
		_, err = restoreInto(t, c, file, quiet)
		check(t, err)
		_, err = c.Append(ctx, "s", []byte("early"))
		check(t, err)
		cursor, err := c.LoadCursor(ctx, "reader")
		check(t, err)
		if events, err := readOn(ctx, c, "s", cursor); len(events) > 0 || err != nil {
			t.Errorf("in %d shards, the cursor gives %d events, and %v", shards, len(events), err)
		}
		if status, err := c.GroupStatus(ctx, "workers"); err != nil || status.Lag.Events > 0 {
			t.Errorf("in %d shards, the group has %+v, and %v", shards, status, err)
		}
	}
}

func TestRestoredHeadsOutlastARestoredLoss(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, _ := start(t, 1)
	_, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{
			Removed: []*api.BackupPart_Floor{{IsPrefix: true, Offset: 1}, {Name: "order", Offset: 1}},
			LeftOut: []*api.BackupPart_Floor{{Name: "other", Offset: 3}},
		}}},
		{Part: &api.BackupPart_End_{End: new(api.BackupPart_End)}},
	}), quiet)
	check(t, err)
	next, _ := start(t, 1)
	_, err = restoreInto(t, next, take(t, c, quiet), quiet)
	check(t, err)
	for i, c := range []*client.Client{c, next} {
		if _, err := c.AppendIf(ctx, "order", "", nil); !errors.Is(err, client.ErrConflict) {
			t.Errorf("after %d restores, beginning the stream again gave %v", i+1, err)
		}
		_, err := c.ReadLast(ctx, "order", 1, 0)
		gap, isGap := errors.AsType[*client.GapError](err)
		if !isGap || !errors.Is(err, client.ErrLost) {
			t.Fatalf("after %d restores, the stream may have lost its last events, and gives %v", i+1, err)
		}
		_, err = c.TrimStream(ctx, "order", gap.Resume)
		check(t, err)
		page, err := c.ReadLast(ctx, "order", 1, 0)
		check(t, err)
		_, err = c.AppendIf(ctx, "order", page.Last, nil)
		check(t, err)
	}
}

func TestADeletedStartOutlastsASecondRestore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, cluster := start(t, 1)
	_, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{
			Events:  []*api.Event{{Stream: "again", Offset: 5}},
			Removed: []*api.BackupPart_Floor{{Name: "trimmed", Offset: 1}, {Name: "again", Offset: 3, Deleted: true}, {Name: "deleted", Offset: 5, Deleted: true}},
		}}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}},
	}), quiet)
	check(t, err)
	for from, file := range map[string][]byte{"cluster": take(t, c, quiet), "disks": salvage(t, cluster, "")} {
		c, _ := start(t, 1)
		_, err := restoreInto(t, c, file, quiet)
		check(t, err)
		for stream, hasHead := range map[string]bool{"trimmed": true, "again": true, "deleted": false} {
			got, err := c.ReadLast(ctx, stream, 5, 0)
			if check(t, err); !got.StartMayBeTrimmed || (got.Last != "") != hasHead {
				t.Errorf("from the %s, %q ends with %+v", from, stream, got)
			}
		}
	}
}

func TestARestoredHeadIsNoEventBeforeItsFloorRises(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, nodes := start(t, 1)
	cluster, err := c.Cluster(ctx)
	check(t, err)
	floor, err := operator.New(c).BeginRestore(ctx, 1, 0, false)
	check(t, err)
	// Without the claim it can't raise the floor, which leaves every node with a map from before that.
	r := &restoring{client: c, cluster: cluster, id: 2, result: Restored{Floor: floor}, contents: &Contents{
		Shards: 1, shards: make([]shardContents, 1), removed: Removed{"order": {Name: "order", Offset: 1}}, risen: map[prefixInShard]uint64{{}: 1},
	}}
	if _, err := r.restoreHeads(ctx); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("raising the floor gave %v", err)
	}
	if _, err := c.AppendIf(ctx, "order", "", nil); !errors.Is(err, client.ErrConflict) {
		t.Errorf("beginning the stream again gave %v", err)
	}
	page, err := c.Read(ctx, "order", client.ReadOptions{})
	check(t, err)
	listed, err := c.ListStreams(ctx, "", "", 0)
	check(t, err)
	contents, err := Verify(bytes.NewReader(salvageAs(t, nodes, "", ".incomplete")), quiet)
	if check(t, err); len(page.Events) > 0 || len(listed.Streams) > 0 || contents.Events > 0 || contents.removed["order"] == nil {
		t.Errorf("a read has %d events, the list %d streams, and the disks %d events and the heads %v", len(page.Events), len(listed.Streams), contents.Events, contents.removed)
	}
}

func TestWhatWasRemovedAfterALossIsRestoredAfterIt(t *testing.T) {
	t.Parallel()
	for _, shards := range [][2]int{{1, 1}, {1, 2}, {2, 4}} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			named := func(name string) string {
				for api.ShardOf(name, shards[0]) != 0 {
					name += "+"
				}
				return name
			}
			removed := func(name string, offset uint64) *api.BackupPart_Floor {
				return &api.BackupPart_Floor{Name: named(name), Offset: offset, Deleted: name == "again"}
			}
			event := func(name string, offset uint64) *api.Event { return &api.Event{Stream: named(name), Offset: offset} }
			parts := []*api.BackupPart{
				{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: uint32(shards[0])}}},
				{Part: &api.BackupPart_Cursor{Cursor: &api.BackupPart_SavedCursor{Name: "reader", Next: new(uint64(30))}}},
			}
			for _, page := range append(TrimPages(map[string]record.Trim{named("mended"): {Before: 20}}, 10), []*api.BackupPart_Page{
				{Events: []*api.Event{event("old", 0)}, Removed: []*api.BackupPart_Floor{removed("mended", 2)}},
				{LostUntil: 10},
				{LostUntil: 20, Removed: []*api.BackupPart_Floor{removed("between", 11)}},
				{Events: []*api.Event{event("compacted", 30), event("again", 31), event("short/new", 32), event("mended", 33)}},
				{Removed: []*api.BackupPart_Floor{removed("compacted", 21), removed("emptied", 22), removed("again", 23), removed("short/idle", 24)}},
				{Removed: Risen(record.Floors{{Prefix: "short/", Offset: 25}})},
			}...) {
				parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
			}
			end := &api.BackupPart_End{Events: 5, Namespaces: []*api.Namespace{{RetentionMs: 1e7}, {Prefix: "short/", RetentionMs: 1e7}}}
			c, _ := start(t, shards[1])
			done, err := restoreInto(t, c, fileOf(t, append(parts, &api.BackupPart{Part: &api.BackupPart_End_{End: end}})), quiet)
			if check(t, err); done.TrimmedShards > 0 {
				t.Errorf("the restore gave %+v", done)
			}
			whole := map[string]int{"compacted": 1, "emptied": 0, "again": 1, "mended": 1, "short/idle": 0, "short/new": 1}
			cursor, err := c.LoadCursor(ctx, "reader")
			check(t, err)
			for name, events := range whole {
				first, err1 := c.Read(ctx, named(name), client.ReadOptions{})
				rest, err2 := c.Read(ctx, named(name), client.ReadOptions{After: cursor})
				last, err3 := c.ReadLast(ctx, named(name), 5, 0)
				if err := errors.Join(err1, err2, err3); err != nil || len(first.Events) != events || len(rest.Events) != events || last.Last == "" {
					t.Errorf("%s has %d events, %d after the cursor, and the head %q, and gives %v", name, len(first.Events), len(rest.Events), last.Last, err)
				}
			}
			for _, name := range []string{"old", "between"} {
				if _, err := c.ReadLast(ctx, named(name), 5, 0); !errors.Is(err, client.ErrLost) {
					t.Errorf("%s may have lost events, and gives %v", name, err)
				}
			}
		})
	}
}

// A backup keeps the events that age out while it runs, though its floors are those of its end.
func TestAFloorBeyondALossTakesNoRestoredEvent(t *testing.T) {
	t.Parallel()
	c, _, _ := restore(t, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Events: []*api.Event{{Stream: "s"}}}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{LostUntil: 10, Removed: Risen(record.Floors{{Offset: 15}})}}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}},
	}))
	if page, err := c.Read(t.Context(), "s", client.ReadOptions{}); len(page.Events) != 1 {
		t.Errorf("the stream has %d events, and gives %v", len(page.Events), err)
	}
}
