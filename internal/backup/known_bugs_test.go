package backup

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
)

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
