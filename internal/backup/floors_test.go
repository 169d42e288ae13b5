package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// The quota takes events before they are copied, so the backup goes on to a moment after the trim.
func TestWhatIsTrimmedDuringABackupLeavesNoGapAndWhatWasDeletedStaysSo(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	const events, trimmed = 64, 40
	var trimAt client.Cursor
	for i := range events {
		for _, stream := range []string{"deleted", "ring", "whole", "trimmed"} {
			ack, err := c.Append(ctx, stream, fmt.Append(nil, i))
			if check(t, err); i == trimmed {
				trimAt = ack.Cursor()
			}
		}
	}
	check(t, c.SetNamespace(ctx, "ring", client.NamespaceOptions{Quota: new(uint64(1 << 20)), WhenFull: client.TrimWhenFull, Confirm: true}))
	_, err = c.DeleteStream(ctx, "deleted", nil)
	check(t, err)
	eventsOf := func(c *client.Client, stream string) (all []client.Event) {
		for after, more := client.Cursor(""), true; more; {
			page, err := c.Read(ctx, stream, client.ReadOptions{After: after})
			check(t, err)
			all, after, more = append(all, page.Events...), page.Cursor(), page.More
		}
		return all
	}

	kept, fit := events, int(1000*events/counted(t, c, "ring").UsedBytes)
	var parts []*api.BackupPart
	check(t, Take(ctx, c, ReadAhead, func(part *api.BackupPart) error {
		if parts = append(parts, part); len(part.GetPage().GetEvents()) == 0 || trimAt == "" {
			return nil
		}
		_, err := c.TrimStream(ctx, "trimmed", trimAt)
		check(t, c.SetNamespace(ctx, "ring", client.NamespaceOptions{Quota: new(uint64(1000)), Confirm: true}))
		for end := time.Now().Add(time.Minute); kept > fit; kept = len(eventsOf(c, "ring")) {
			if time.Now().After(end) {
				t.Fatalf("the ring still has %d events, and %d fit its quota", kept, fit)
			}
			time.Sleep(50 * time.Millisecond)
		}
		trimAt = ""
		return err
	}))

	restored, contents, _ := restore(t, fileOf(t, parts))
	if contents.Overtaken > 0 {
		t.Error("the trims have failed the backup")
	}
	for stream, want := range map[string][2]int{"deleted": {0, 0}, "ring": {max(kept, 1), kept}, "whole": {events, events}, "trimmed": {events - trimmed - 1, events - trimmed}} {
		got := eventsOf(restored, stream)
		if len(got) < want[0] || len(got) > want[1] {
			t.Errorf("%s has %d events, want %d to %d", stream, len(got), want[0], want[1])
		}
		for i, e := range got {
			if want := fmt.Sprint(events - len(got) + i); string(e.Data) != want {
				t.Fatalf("%s has %s in place of %s", stream, e.Data, want)
			}
		}
	}
}

func TestARestoredCursorIsToldOfADeletionAfterIt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	old, _ := start(t, 1)
	ack, err := old.Append(ctx, "s", []byte("a"))
	check(t, err)
	_, err = old.SaveCursor(ctx, "reader", ack.Cursor())
	check(t, err)
	_, err = old.DeleteStream(ctx, "s", nil)
	check(t, err)
	_, err = old.Append(ctx, "s", []byte("b"))
	check(t, err)
	c, _, _ := restore(t, take(t, old, quiet))
	after, err := c.LoadCursor(ctx, "reader")
	check(t, err)
	if got := watch(t, c, after); got != "?b" {
		t.Errorf("the watch gives %q, want a resync first", got)
	}
}

func TestAQuotaFailsNoBackupWhicheverFloorItRaises(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"the horizon": "", "a removed namespace's": "ring"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const events = 64
			ctx := t.Context()
			c, _ := start(t, 1)
			left := func(c *client.Client, stream string) client.Page {
				page, err := c.ReadLast(ctx, stream, 2*events, 0)
				check(t, err)
				return page
			}
			fill := func(stream string, events int) {
				for range events {
					_, err := c.Append(ctx, stream, make([]byte, 1000))
					check(t, err)
				}
			}
			trimTo := func(prefix string, events int) {
				check(t, c.SetNamespace(ctx, prefix, client.NamespaceOptions{Quota: new(uint64(1000 * events)), WhenFull: client.TrimWhenFull, Confirm: true}))
				for end := time.Now().Add(time.Minute); len(left(c, "ring/a").Events) > events; time.Sleep(50 * time.Millisecond) {
					if time.Now().After(end) {
						t.Fatal("the quota doesn't trim")
					}
				}
			}
			trimTo(prefix, 2*events)
			fill("ring/idle", 1)
			if fill("ring/a", events); prefix != "" {
				trimTo("ring/", events-1)
				check(t, c.RemoveNamespace(ctx, "ring/", true))
			}
			// A trim may take two steps, and the second may come after the backup.
			most := 0
			restored, _, _ := restore(t, take(t, c, func(part *api.BackupPart) {
				if most == 0 && len(part.GetPage().GetEvents()) > 0 {
					trimTo(prefix, events/2)
					most = len(left(c, "ring/a").Events)
				}
			}))
			if got, least := left(restored, "ring/a"), len(left(c, "ring/a").Events); len(got.Events) < least || len(got.Events) > most || !got.StartMayBeTrimmed {
				t.Errorf("it has %d events for %d to %d, and its start is trimmed: %t", len(got.Events), least, most, got.StartMayBeTrimmed)
			}
			if got := left(restored, "ring/idle"); len(got.Events) > 0 || got.Last == "" {
				t.Errorf("the stream that has no event left has %d, and the head %q", len(got.Events), got.Last)
			}
		})
	}
}
