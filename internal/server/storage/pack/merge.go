package pack

import (
	"bytes"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A ReadError is a merge's failure to read one of its tables, and not to write the new one.
type ReadError struct{ error }

func (e *ReadError) Unwrap() error { return e.error }

// Merge writes one table that can replace all of a shard's directory. It leaves out the extents that are wholly below floor.
func (d Directory) Merge(to io.Writer, shard record.ShardID, floor record.Offset) error {
	return d.merge(to, shard, floor, nil, tableLayout)
}

// MergeAndFold is Merge, and also leaves each stream at most two extents below its namespace's floor, where it has only stubs.
func (d Directory) MergeAndFold(to io.Writer, shard record.ShardID, floor record.Offset, floors record.Floors) error {
	return d.merge(to, shard, floor, floors, tableLayout)
}

func (d Directory) merge(to io.Writer, shard record.ShardID, floor record.Offset, floors record.Floors, l layout) error {
	var salts []byte
	span := Span{Shard: shard, Range: record.Range{To: 1}}
	if len(d) > 0 {
		span.Range = d[0].Range
	}
	for _, t := range d {
		salts = le.AppendUint64(salts, t.file.salt)
		span.Range = record.Range{From: min(span.Range.From, t.Range.From), To: max(span.Range.To, t.Range.To)}
	}
	m := merger{floors: floors, tableWriter: tableWriter{fileWriter: fileWriter{layout: l, to: to, salt: xxhash.Sum64(salts)}}}
	for r, err := range mergedRows(d, wholeFile(scanBytes)) {
		if err != nil {
			return &ReadError{err}
		}
		if r.To > floor && (r.name[0] == classEvents || r.name[0] == classOthers || r.To > floors.Of(nil)) {
			m.take(r)
		}
		if m.err != nil {
			return m.err
		}
	}
	m.endName()
	return m.finish(tableMagic, &span)
}

// A merger holds a name's extents back until it has them all, since the last may overlap any before it.
type merger struct {
	tableWriter
	floors  record.Floors
	name    []byte
	extents []Extent
}

// take joins extents that overlap, because a look-up relies on a table's being apart.
func (m *merger) take(r row) {
	if !bytes.Equal(r.name, m.name) {
		m.endName()
		m.name = append(m.name[:0], r.name...)
	}
	for n := len(m.extents) - 1; n >= 0 && m.extents[n].To > r.From; n-- {
		r.Extent, m.extents = r.join(m.extents[n]), m.extents[:n]
	}
	m.extents = append(m.extents, r.Extent)
}

func (m *merger) endName() {
	for i, x := range m.extents {
		// The last stays apart, so that a search for the head opens one pack. It may be of an event that was never committed.
		if i+2 < len(m.extents) && m.extents[i+1].To <= m.floors.Of(m.name[1:]) {
			m.extents[i+1] = x.join(m.extents[i+1])
			continue
		}
		m.write(row{m.name, x})
	}
	m.extents = m.extents[:0]
}
