package backup

import (
	"errors"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestARemovedNamespacesFloorStaysAfterALoss(t *testing.T) {
	t.Parallel()
	c := restorePages(t, 1, &api.BackupPart_Page{LostUntil: 10},
		&api.BackupPart_Page{Events: []*api.Event{{Stream: "gone/new", Offset: 20}}, Removed: Risen(record.Floors{{}, {Prefix: "gone/", Offset: 15}})})
	if err := readThrough(t, c, "gone/new"); err != nil {
		t.Errorf("the loss had expired, and the stream gives %v", err)
	}
	if err := readThrough(t, c, "other"); !errors.Is(err, client.ErrLost) {
		t.Errorf("a stream that may have lost events gives %v", err)
	}
	namespaces, err := c.Namespaces(t.Context(), "")
	if check(t, err); len(namespaces) != 2 { // The default, and short/.
		t.Errorf("the namespaces are %v", namespaces)
	}
}

func TestARestoredQuotaHasRoomForARemovedNamespacesEvents(t *testing.T) {
	t.Parallel()
	const events, size = 50, 100
	page := &api.BackupPart_Page{Removed: Risen(record.Floors{{}, {Prefix: "q/"}, {Prefix: "q/gone/", Offset: 15}})}
	for i := range uint64(events) {
		page.Events = append(page.Events, &api.Event{Stream: "q/gone/new", Offset: 20 + i, Data: make([]byte, size)})
	}
	namespaces := []*api.Namespace{{Prefix: "q/", QuotaBytes: 1000, WhenFull: api.WhenFull_TRIM}}
	c, _ := start(t, 1)
	restored, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{LostUntil: 10}}},
		{Part: &api.BackupPart_Page_{Page: page}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: events, Namespaces: namespaces}}},
	}), quiet)
	check(t, err)
	if quota := restored.RaisedQuotas["q/"]; quota <= events*size {
		t.Errorf("the quota is raised to %d, and would trim restored events", quota)
	}
	check(t, readThrough(t, c, "q/gone/new"))
}
