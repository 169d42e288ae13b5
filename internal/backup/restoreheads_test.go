package backup

import (
	"errors"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

// restorePages restores some of a cluster whose only namespace beside the default one is short/. One shard stays one, and two become four.
func restorePages(t *testing.T, oldShards uint32, pages ...*api.BackupPart_Page) *client.Client {
	parts := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: oldShards}}}}
	end := &api.BackupPart_End{Namespaces: []*api.Namespace{{RetentionMs: 1e7}, {Prefix: "short/", RetentionMs: 1e7}}}
	for _, page := range pages {
		parts, end.Events = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}}), end.Events+uint64(len(page.Events))
	}
	c, _ := start(t, int(oldShards*oldShards))
	_, err := restoreInto(t, c, fileOf(t, append(parts, &api.BackupPart{Part: &api.BackupPart_End_{End: end}})), quiet)
	check(t, err)
	return c
}

func readThrough(t *testing.T, c *client.Client, stream string) error {
	page, err := c.Read(t.Context(), stream, client.ReadOptions{})
	for err == nil && page.More {
		page, err = c.Read(t.Context(), stream, client.ReadOptions{After: page.Cursor()})
	}
	return err
}

func TestARemovedNamespaceHidesNoLossInARestore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		floors        record.Floors
		lost, expired string
	}{
		{record.Floors{{}, {Prefix: "gone/", Offset: 15}}, "orders", "gone/x"},
		{record.Floors{{Offset: 15}, {Prefix: "gone/"}}, "gone/x", "orders"},
	} {
		t.Run(test.lost, func(t *testing.T) {
			t.Parallel()
			c := restorePages(t, 1, &api.BackupPart_Page{LostUntil: 10}, &api.BackupPart_Page{
				Events:  []*api.Event{{Stream: test.lost, Offset: 20}},
				Removed: append(Risen(test.floors), &api.BackupPart_Floor{Name: test.expired, Offset: 12}),
			})
			page, err := c.Read(t.Context(), test.lost, client.ReadOptions{})
			for err == nil && page.More && len(page.Events) == 0 { // It passes the offsets that the restore skipped.
				page, err = c.Read(t.Context(), test.lost, client.ReadOptions{After: page.Cursor()})
			}
			if !errors.Is(err, client.ErrLost) {
				t.Errorf("%s may have lost events, and gives %v", test.lost, err)
			}
			check(t, readThrough(t, c, test.expired))
		})
	}
}

func TestAnEventBeforeALossBringsOnlyItsOwnRemovalForward(t *testing.T) {
	t.Parallel()
	for _, early := range []string{"short/early", "early"} {
		t.Run(early, func(t *testing.T) {
			t.Parallel()
			removed := append(Risen(record.Floors{{}, {Prefix: "short/", Offset: 15}}), []*api.BackupPart_Floor{{Name: "trimmed", Offset: 12}, {Name: early, Offset: 13}}...)
			c := restorePages(t, 1, &api.BackupPart_Page{Events: []*api.Event{{Stream: early}}}, &api.BackupPart_Page{LostUntil: 10, Removed: removed})
			if page, err := c.Read(t.Context(), early, client.ReadOptions{}); len(page.Events) != 1 {
				t.Errorf("%s has %d events, and gives %v", early, len(page.Events), err)
			}
			check(t, readThrough(t, c, "trimmed"))
		})
	}
}

func TestReadLastMeetsALossAfterARestoredRemoval(t *testing.T) {
	t.Parallel()
	streams := []*api.BackupPart_Floor{{Name: "deleted", Offset: 1, Deleted: true}, {Name: "emptied", Offset: 2}}
	c := restorePages(t, 1, &api.BackupPart_Page{LostUntil: 10, Removed: streams})
	for _, stream := range streams {
		if _, err := c.ReadLast(t.Context(), stream.Name, 1, 0); !errors.Is(err, client.ErrLost) {
			t.Errorf("%s may have lost events, and gives %v", stream.Name, err)
		}
	}
}
