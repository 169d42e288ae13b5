package pack

import (
	"iter"
	"math"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// scanBytes is how much is read at a time for a merge.
const scanBytes = 64 << 10

// A Directory is a shard's tables. They may overlap, leave gaps and be in any order, though
// look-ups are quickest if the newest come last. Its methods may be called from any goroutine.
//
// It knows nothing of epochs, so an extent may be of records that a close has dropped. It
// proves only where a name's records are not, and so fails if any table that it needs does.
type Directory []*Table

// IsInDirectory reports whether a Directory can find what a filter picks.
func IsInDirectory(f record.Filter) bool {
	return f.Class == record.Stream || f.Class == record.Service || f.Class == record.Prefix || f.Class == record.State && f.Machine == api.TimersMachine
}

// Find searches a range, from its start or backward from its end, until it has found about so many extents of
// a filter. In the part that it has searched, the tables' packs have none of its records outside found.
func (d Directory) Find(f record.Filter, within record.Range, backward bool, extents int) (found record.Ranges, searched record.Range, err error) {
	if !IsInDirectory(f) {
		panic("pack: the directory has no extents of such a filter")
	}
	s, _, _ := scanFor(f, within)
	if f.Class == record.Prefix {
		s.from.name = []byte{classAnyChange}
	}
	var all record.Ranges
	for i := range d {
		if backward {
			i = len(d) - 1 - i
		}
		left := extents
		d[i].extents(s.from.name, within, backward, func(x Extent, failure error) bool {
			if all, left, err = all.Add(x.Range), left-1, failure; left > 0 || err != nil {
				return true
			}
			if backward {
				within.From = max(within.From, x.From)
			} else {
				within.To = min(within.To, x.To)
			}
			return false
		})
		if err != nil {
			return nil, record.Range{}, err
		}
	}
	return all.Gaps(within).Gaps(within), within, nil
}

// extents yields those of a stored name that overlap a range, in order or backward, or ends with an error.
func (t *Table) extents(name []byte, within record.Range, backward bool, yield func(Extent, error) bool) {
	if max(t.Range.From, within.From) >= min(t.Range.To, within.To) {
		return
	}
	s := ofName(name, record.Range{From: within.From, To: t.Range.To})
	s.backward = backward
	// Keys have an extent's last offset, so the last that overlaps the range may have a key beyond it.
	if within.To < t.Range.To {
		for r, err := range t.rows(ofName(name, record.Range{From: within.To - 1, To: t.Range.To})) {
			if err != nil {
				yield(Extent{}, err)
				return
			}
			s.to.offset = r.To
			break
		}
	}
	for r, err := range t.rows(s) {
		if (err != nil || r.From < within.To) && !yield(r.Extent, err) {
			return
		}
	}
}

// mergedRows yields what a forward scan finds in tables, in order of key, or ends with an error.
func mergedRows(tables []*Table, s scan) iter.Seq2[row, error] {
	type source struct {
		row  row
		next func() (row, error, bool)
	}
	return func(yield func(row, error) bool) {
		var sources []source
		for _, t := range tables {
			next, stop := iter.Pull2(t.rows(s))
			defer stop()
			if r, err, ok := next(); err != nil {
				yield(row{}, err)
				return
			} else if ok {
				sources = append(sources, source{r, next})
			}
		}
		for len(sources) > 0 {
			least := 0 // There are too few for a heap.
			for i := range sources {
				if a, b := sources[i].row, sources[least].row; (key{a.name, a.To}).compare(key{b.name, b.To}) < 0 {
					least = i
				}
			}
			if !yield(sources[least].row, nil) {
				return
			}
			if r, err, ok := sources[least].next(); err != nil {
				yield(row{}, err)
				return
			} else if sources[least].row = r; !ok {
				sources = slices.Delete(sources, least, least+1)
			}
		}
	}
}

// Streams visits the extents of the streams with a prefix whose names come after one, in order of name and then of
// offset, until visit returns false. A name is valid only during its visit. It leaves out the tables that end at or below an offset.
func (d Directory) Streams(prefix, after string, from record.Offset, visit func(stream []byte, x Extent) bool) error {
	s, _, _ := scanFor(record.Filter{Class: record.Streams, Name: prefix}, record.Range{})
	if s.ahead = scanBytes; after >= prefix {
		s.from = key{append([]byte{classEvents}, after...), math.MaxUint64}
	}
	for r, err := range mergedRows(slices.DeleteFunc(slices.Clone(d), func(t *Table) bool { return t.Range.To <= from }), s) {
		if err != nil || !visit(r.name[1:], r.Extent) {
			return err
		}
	}
	return nil
}
