package backup

import (
	"errors"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// The stream's last event may be among the lost records, so its head is not known until the caller gives those up.
func TestAnExpiredStreamGivesItsHeadAfterALossOnlyOnceItIsTrimmed(t *testing.T) {
	t.Parallel()
	c := restorePages(t, 1, &api.BackupPart_Page{
		Removed: []*api.BackupPart_Floor{{IsPrefix: true, Offset: 1}, {Name: "order", Offset: 1}},
		LeftOut: []*api.BackupPart_Floor{{Name: "other", Offset: 3}},
	})
	page, err := c.ReadLast(t.Context(), "order", 1, 0)
	gap, isGap := errors.AsType[*client.GapError](err)
	if !isGap || !errors.Is(err, client.ErrLost) || page.Last != "" {
		t.Fatalf("before the trim, the head is %q: %v", page.Last, err)
	}
	_, err = c.TrimStream(t.Context(), "order", gap.Resume)
	check(t, err)
	page, err = c.ReadLast(t.Context(), "order", 1, 0)
	if err != nil || page.Last == "" {
		t.Errorf("after the trim, the head is %q: %v", page.Last, err)
	}
}
