package registry

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// Snapshot returns the instances that a Service or Prefix filter picks, in order of service
// and of name. Each piece is an encoded api.Instances, and is shared by all who ask before it changes.
func (t *Table) Snapshot(f record.Filter) watch.Snapshot { return t.snapshot(f, false) }

// Offered is Snapshot with only the instances that callers should be given.
func (t *Table) Offered(f record.Filter) watch.Snapshot { return t.snapshot(f, true) }

func (t *Table) snapshot(f record.Filter, onlyOffered bool) watch.Snapshot {
	type piece struct {
		*chunk
		refill api.Refill
	}
	var pieces []piece
	bytes := 0
	first, _ := slices.BinarySearch(t.names, f.Name)
	for _, name := range t.names[first:] {
		if picked := name == f.Name || (f.Class == record.Prefix && strings.HasPrefix(name, f.Name)); !picked {
			break
		}
		s, refill := t.services[name], api.NoRefill
		if onlyOffered {
			refill = s.offer()
		}
		pieces = slices.Grow(pieces, len(s.chunks))
		for _, c := range s.chunks {
			c.shared, pieces, bytes = true, append(pieces, piece{c, refill}), bytes+c.bytes
		}
	}
	return watch.Snapshot{Pieces: len(pieces), Bytes: bytes, Encode: func(i int) []byte {
		if !onlyOffered {
			return pieces[i].encodeAll()
		}
		if encoded := pieces[i].encodeOffered(pieces[i].refill); len(encoded) > 0 {
			return encoded
		}
		return nil
	}}
}
