package backup

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// A shard's times never go back, so one old shard's events would raise the other's if they met in a new shard.
func TestARestoreIntoMoreShardsKeepsEveryTime(t *testing.T) {
	t.Parallel()
	times := [][]int64{{0, 10, 40, 40, 90, 91}, {1, 2, 3, 0, 50, 95}}
	var pages []*api.BackupPart_Page
	for first := 0; first < 6; first += 2 {
		for shard := range uint32(2) {
			page := &api.BackupPart_Page{Shard: shard}
			for i := first; i < first+2; i++ {
				page.Events = append(page.Events, &api.Event{Stream: nameIn(shard, "s"), Offset: uint64(i), TimeMs: times[shard][i]})
			}
			pages = append(pages, page)
		}
	}
	c := restorePages(t, 2, pages...)
	for shard, want := range times {
		page, err := c.Read(t.Context(), nameIn(uint32(shard), "s"), client.ReadOptions{})
		check(t, err)
		if !slices.EqualFunc(page.Events, want, func(e client.Event, ms int64) bool { return e.UnixMs() == ms }) {
			t.Errorf("the events with the times %v came back as %v", want, page.Events)
		}
	}
}
