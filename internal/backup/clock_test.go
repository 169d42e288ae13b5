package backup

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A recovery that finds a shard beyond the clock's floor skips hours' worth.
func TestARestoreOfLossesEndsBehindTheClock(t *testing.T) {
	t.Parallel()
	const losses = 24
	parts := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1, UnixMs: time.Now().UnixMilli()}}}}
	for i := range uint64(losses) {
		page := &api.BackupPart_Page{Events: []*api.Event{{Stream: "s", Offset: 10 * i}}}
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{LostUntil: 10*i + 5}}})
	}
	c, _ := start(t, 1)
	_, err := restoreInto(t, c, fileOf(t, append(parts, &api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: losses}}})), quiet)
	check(t, err)
	clock := uint64(shardmap.FloorAbove(time.Now().Unix(), 0))
	ack, err := c.Append(t.Context(), "s", []byte("next"))
	if check(t, err); ack.Offset >= clock {
		t.Errorf("offset %d is ahead of the clock's floor, %d", ack.Offset, clock)
	}
}
