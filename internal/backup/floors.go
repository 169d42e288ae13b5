package backup

import (
	"hash/maphash"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A quota or a caller may trim a stream while it is being copied. The backup would then have its
// first events and its last, with a gap between them. So a page says which streams it lacks events of,
// and a restore leaves out their earlier ones.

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
func splitFloors(page client.Page) (namespaces record.Floors, streams []*api.BackupPart_Floor) {
	for _, f := range page.Floors {
		if f.IsPrefix {
			namespaces = append(namespaces, record.Floor{Prefix: f.Name, Offset: record.Offset(f.Offset)})
		}
	}
	return namespaces, page.Floors[len(namespaces):]
}

// noteRemoved adds to a part what its page lacks below end.
func (t *taking) noteRemoved(part *api.BackupPart_Page, page client.Page, end uint64) {
	for _, e := range part.Events {
		t.copied.add(e.Stream)
	}
	part.ThinnedBelow = page.ThinnedBelow
	namespaces, removed := splitFloors(page)
	noted := map[string]bool{}
	for _, f := range slices.Backward(removed) {
		t.groups.NoteRemoved(part, f.Name, f.Offset)
		name, offset := []byte(f.Name), record.Offset(f.Offset-1)
		if f.Offset > end || offset < t.firstFloors[part.Shard].Of(name) {
			continue
		}
		if offset < namespaces.Of(name) && !t.trims(namespaces[namespaces.Index(name)].Prefix) {
			// The command of b18acb5 doesn't know Overtaken, and would let this backup replace a complete one.
			part.Overtaken, part.LossUnaccepted = true, true
		}
		if t.copied.mayHave(f.Name) && !noted[f.Name] {
			part.Floors, noted[f.Name] = append(part.Floors, f), true
		}
	}
}

// trims reports whether a namespace gives up its oldest events at a quota. No hold stops that, so it fails no backup.
func (t *taking) trims(prefix string) bool {
	return slices.ContainsFunc(t.namespaces, func(n *api.Namespace) bool {
		return n.Prefix == prefix && n.QuotaBytes > 0 && n.WhenFull == api.WhenFull_TRIM
	})
}
