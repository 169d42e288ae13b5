package pack

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// scanBytes is how much is read at a time for a listing or a merge.
const scanBytes = 64 << 10

// A Directory is a shard's tables, oldest first, with no cut left out between them. The zero
// Directory is empty. It is never modified, so its methods may be called from any goroutine.
//
// A directory that lacked a table would say that a stream has no events, so a method fails if any table that it needs does.
type Directory struct{ tables []*Table }

// Tables returns the directory's tables, which the caller must not modify.
func (d Directory) Tables() []*Table { return d.tables }

// With returns the directory with one more table: that of the next cut, or a merge that replaces the newest tables.
func (d Directory) With(t *Table) (Directory, error) {
	if len(d.tables) == 0 {
		return Directory{[]*Table{t}}, nil
	}
	newest := d.tables[len(d.tables)-1]
	follows := t.FirstCut == newest.EndCut && t.Range.From >= newest.Range.To
	kept := slices.IndexFunc(d.tables, func(old *Table) bool { return old.FirstCut == t.FirstCut && old.Range.From == t.Range.From })
	switch {
	case t.Shard == newest.Shard && follows:
		kept = len(d.tables)
	case t.Shard != newest.Shard || kept < 0 || t.EndCut != newest.EndCut || t.Range.To != newest.Range.To:
		return d, fmt.Errorf("the table of %+v doesn't fit a directory that ends with %+v", t.Span, newest.Span)
	}
	return Directory{append(slices.Clone(d.tables[:kept]), t)}, nil
}

// Head returns the offset after a stream's last event, retained or not, or 0 if the directory knows of none.
func (d Directory) Head(stream string) (record.Offset, error) {
	for x, err := range d.Extents(record.Filter{Class: record.Stream, Name: stream}, record.Range{To: math.MaxUint64}, true) {
		return x.To, err
	}
	return 0, nil
}

// Extents yields the extents of one stream or service that overlap a range, in order or backward, or ends with an error.
func (d Directory) Extents(f record.Filter, within record.Range, backward bool) iter.Seq2[Extent, error] {
	if f.Class != record.Stream && f.Class != record.Service {
		panic("pack: extents are of one stream or service")
	}
	name := storedName(f)
	return func(yield func(Extent, error) bool) {
		for i := range d.tables {
			if backward {
				i = len(d.tables) - 1 - i
			}
			if !d.tables[i].extents(name, within, backward, yield) {
				return
			}
		}
	}
}

// extents is Directory.Extents for one table, and reports whether to go on to the next.
func (t *Table) extents(name []byte, within record.Range, backward bool, yield func(Extent, error) bool) bool {
	if max(t.Range.From, within.From) >= min(t.Range.To, within.To) {
		return true
	}
	s := ofName(name, record.Range{From: within.From, To: t.Range.To})
	s.backward = backward
	// Keys have an extent's last offset, so the last that overlaps the range may have a key beyond it.
	if within.To < t.Range.To {
		for r, err := range t.rows(ofName(name, record.Range{From: within.To - 1, To: t.Range.To})) {
			if err != nil {
				yield(Extent{}, err)
				return false
			}
			s.to.offset = r.To
			break
		}
	}
	for r, err := range t.rows(s) {
		if (err != nil || r.From < within.To) && (!yield(r.Extent, err) || err != nil) {
			return false
		}
	}
	return true
}

// A Stream is a stream's name, and all its extents as one.
type Stream struct {
	Name string
	Extent
}

// Streams yields the streams with a prefix whose names come after a name, in order of their
// bytes, or ends with an error. That includes those whose events have all aged out.
func (d Directory) Streams(prefix, after string) iter.Seq2[Stream, error] {
	s := withPrefix(storedName(record.Filter{Class: record.Stream, Name: prefix}))
	if beyond := (key{storedName(record.Filter{Class: record.Stream, Name: after}), math.MaxUint64}); after != "" && beyond.compare(s.from) > 0 {
		s.from = beyond
	}
	s.ahead = scanBytes
	return func(yield func(Stream, error) bool) {
		var stream Stream
		for r, err := range mergedRows(d.tables, s) {
			if err != nil {
				yield(Stream{}, err)
				return
			}
			if stream.Records == 0 || stream.Name != string(r.name[1:]) {
				if stream.Records > 0 && !yield(stream, nil) {
					return
				}
				stream = Stream{Name: string(r.name[1:])}
			}
			stream.Extent = stream.join(r.Extent)
		}
		if stream.Records > 0 {
			yield(stream, nil)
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
			// There are only a few. Of those with one name, the oldest table's row comes first.
			least := 0
			for i := range sources {
				if bytes.Compare(sources[i].row.name, sources[least].row.name) < 0 {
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
