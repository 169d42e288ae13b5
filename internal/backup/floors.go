package backup

import (
	"hash/maphash"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A backup obeys the trims and floors of its moment, and no later ones. But a quota or a purge may take a stream's
// events while it is being copied. So a page says which streams it lacks events of, a restore leaves out their earlier
// ones, and the backup goes on to a later moment.

// A nameFilter is a Bloom filter with one hash. A false match only makes the file larger.
type nameFilter [1 << 20]uint64

var filterSeed = maphash.MakeSeed()

func (f *nameFilter) bit(name string) (word *uint64, mask uint64) {
	hash := maphash.String(filterSeed, name)
	return &f[hash>>6%uint64(len(f))], 1 << (hash % 64)
}

func (f *nameFilter) add(name string) {
	word, mask := f.bit(name)
	*word |= mask
}

func (f *nameFilter) mayHave(name string) bool {
	word, mask := f.bit(name)
	return *word&mask != 0
}

// splitFloors returns those of a page's namespaces, and those of its streams.
func splitFloors(all []*api.BackupPart_Floor) (namespaces record.Floors, streams []*api.BackupPart_Floor) {
	for _, f := range all {
		if f.IsPrefix {
			namespaces = append(namespaces, record.Floor{Prefix: f.Name, Offset: record.Offset(f.Offset)})
		}
	}
	if namespaces == nil {
		return record.Floors{{}}, all
	}
	return namespaces, all[len(namespaces):]
}

// fill gives a part those of a page's events that the shard had at the backup's moment, and says what it lacks.
func (t *taking) fill(s *takingShard, part *api.BackupPart_Page, page client.Page) {
	m, gone := s.moment, Removed{}
	lacks := func(stream string, offset uint64) {
		part.ThinnedBelow = max(part.ThinnedBelow, offset+1)
		t.groups.NoteRemoved(part, stream, offset+1)
	}
	namespaces, removed := splitFloors(page.Floors)
	for _, f := range namespaces {
		// Below a floor only a stream's last event leaves a stub, which may lie beyond the end.
		if floor := min(uint64(f.Offset), page.Next, m.end); floor > s.next {
			part.ThinnedBelow = max(part.ThinnedBelow, floor)
			if record.Offset(floor) > m.floors.Of([]byte(f.Prefix)) {
				s.noteRemoval()
			}
		}
	}
	events := make([]api.Event, len(page.Events))
	for i := range page.Events {
		e := &page.Events[i]
		switch {
		case e.Type != client.Appended || e.Offset >= m.end:
		case !m.retains(e.Name, e.Offset):
			lacks(e.Name, e.Offset)
			gone.Add(&api.BackupPart_Floor{Name: e.Name, Offset: e.Offset + 1})
		default:
			if t.copied.add(e.Name); s.firstLoss > 0 {
				t.copiedAfterLoss.add(e.Name)
			}
			events[i] = api.Event{Stream: e.Name, Data: e.Data, Epoch: e.Epoch, Offset: e.Offset, Unsure: e.Unsure, TimeMs: e.UnixMs(), Headers: e.Headers}
			part.Events = append(part.Events, &events[i])
		}
	}
	noted := map[string]bool{}
	for _, f := range slices.Backward(removed) {
		name, offset := []byte(f.Name), record.Offset(f.Offset-1)
		if f.Offset > m.end {
			continue
		}
		lacks(f.Name, f.Offset-1)
		if m.retains(f.Name, f.Offset-1) {
			s.noteRemoval()
			// A history that was given up may have purged it, and spared the events before a loss, which marks the gap.
			// If the removal is this history's, the next moment voids them.
			if s.firstLoss > 0 && t.copied.mayHave(f.Name) && !t.copiedAfterLoss.mayHave(f.Name) {
				continue
			}
		}
		if gone.Add(f); offset < s.firstFloors.Of(name) {
			continue
		}
		part.Overtaken = part.Overtaken || offset < namespaces.Of(name) && !t.trims(namespaces[namespaces.Index(name)].Prefix)
		if t.copied.mayHave(f.Name) && !noted[f.Name] {
			part.Floors, noted[f.Name] = append(part.Floors, f), true
		}
	}
	part.Removed = gone.List()
}

// trims reports whether a namespace gives up its oldest events at a quota. No hold stops that, so it fails no backup.
// It takes the prefix of a floor, which may be that of a removed namespace.
func (t *taking) trims(prefix string) bool {
	prefix = namespaceOf(t.namespaces, prefix)
	return slices.ContainsFunc(t.namespaces, func(n *api.Namespace) bool {
		return n.Prefix == prefix && n.QuotaBytes > 0 && n.WhenFull == api.WhenFull_TRIM
	})
}

// passHorizon has a shard go on from its new horizon, and has page void all before it. Unless only quotas have raised it, the backup is overtaken.
func (t *taking) passHorizon(s *takingShard, page *api.BackupPart_Page, horizon uint64) {
	s.next = horizon
	if horizon <= s.horizon || slices.ContainsFunc(s.firstFloors, func(f record.Floor) bool { return uint64(f.Offset) < horizon && !t.trims(f.Prefix) }) {
		s.horizon = horizon
		return
	}
	page.NamespaceFloors, page.ThinnedBelow = []*api.BackupPart_Floor{{IsPrefix: true, Offset: horizon}}, horizon
	t.groups.noteRemovedUnder(page, "", horizon)
	s.voided, s.voidBelow = record.Floors{{Offset: record.Offset(horizon)}}, max(s.voidBelow, horizon)
}
