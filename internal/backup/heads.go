package backup

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/operator"
)

// A stream whose first events are gone keeps its head, and a read says that its start may be trimmed. So a backup
// names those streams, and the namespaces whose floors have risen. See restoreheads.go.

// Removed has, for each stream, the last record that is known to be gone or to be its deletion.
type Removed map[string]*api.BackupPart_Floor

// Add takes some, in any order.
func (r Removed) Add(floors ...*api.BackupPart_Floor) {
	for _, f := range floors {
		if old := r[f.Name]; old == nil || f.Offset > old.Offset {
			r[f.Name] = f
		}
	}
}

// List returns them in order of name.
func (r Removed) List() (floors []*api.BackupPart_Floor) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		floors = append(floors, r[name])
	}
	return floors
}

// Risen returns the floors that are above 0, and those nested in them, for a page's Removed.
func Risen(floors record.Floors) (risen []*api.BackupPart_Floor) {
	for _, f := range floors {
		if f.Offset > 0 || slices.ContainsFunc(risen, func(outer *api.BackupPart_Floor) bool { return strings.HasPrefix(f.Prefix, outer.Name) }) {
			risen = append(risen, &api.BackupPart_Floor{Name: f.Prefix, IsPrefix: true, Offset: uint64(f.Offset)})
		}
	}
	return risen
}

// TrimPages names the streams that have trims, since a trim may have no removed record to show for it, as a restored
// deletion has none. Each counts as deleted at offset 0, so it has no head unless such a record gives it one.
// If the shard's first loss ends at lostUntil, they also say where the streams begin whose readers don't meet that.
func TrimPages(trims map[string]record.Trim, lostUntil uint64) (pages []*api.BackupPart_Page) {
	const streamsPerPage = 2048
	for some := range slices.Chunk(slices.Sorted(maps.Keys(trims)), streamsPerPage) {
		page := new(api.BackupPart_Page)
		for _, stream := range some {
			page.Removed = append(page.Removed, &api.BackupPart_Floor{Name: stream, Deleted: true})
			if before := uint64(trims[stream].Before); lostUntil > 0 && before >= lostUntil {
				page.Floors = append(page.Floors, &api.BackupPart_Floor{Name: stream, Offset: before})
			}
		}
		pages = append(pages, page)
	}
	return pages
}

// copyHeads sends what the pages of events have not: all from below the horizon, and what has been removed since it was copied.
func (t *taking) copyHeads(ctx context.Context, s *takingShard) error {
	for from, to := uint64(0), min(max(s.horizon, s.voidBelow), s.moment.end); from < to; {
		var next uint64
		floors, err := outwaitStall(func() (floors []*api.BackupPart_Floor, err error) {
			floors, next, err = operator.New(t.client).ListRemoved(ctx, s.id, from, to)
			return floors, err
		})
		if err != nil {
			return err
		}
		removed := Removed{}
		removed.Add(slices.DeleteFunc(floors, func(f *api.BackupPart_Floor) bool { return s.moment.retains(f.Name, f.Offset-1) && !s.outdated })...)
		if err := t.sendPage(s, &api.BackupPart_Page{Removed: removed.List()}); err != nil {
			return err
		}
		from = next
	}
	for _, page := range TrimPages(s.moment.trims, s.firstLoss) {
		if err := t.sendPage(s, page); err != nil {
			return err
		}
	}
	return t.sendPage(s, &api.BackupPart_Page{Removed: Risen(s.moment.floors)})
}

// namespaceOf returns the prefix of the one that a name is in.
func namespaceOf(all []*api.Namespace, name string) string {
	if len(all) == 0 || all[0].Prefix != "" {
		return ""
	}
	return all[record.LongestPrefix([]byte(name), len(all), func(i int) string { return all[i].Prefix })].Prefix
}
