package pack

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A directory has one table for each digit, other than 0, of its count of cuts in base fanOut. So a
// month's 35,000 cuts are in at most six tables, and each extent is rewritten about 20 times. The
// rule needs only the cuts' numbers, so all homes of a shard have tables with the same spans.
const fanOut = 8

// MergeDue reports whether the newest tables should be merged. A merge that is put off is made up for by a later one.
func (d Directory) MergeDue() bool { return len(d.toMerge()) > 1 }

func (d Directory) toMerge() []*Table {
	if len(d.tables) == 0 {
		return nil
	}
	cuts, unit := d.tables[len(d.tables)-1].EndCut, uint64(fanOut)
	for cuts%unit == 0 && unit <= cuts/fanOut {
		unit *= fanOut
	}
	first := cuts - cuts%unit
	if first == cuts {
		first = 0
	}
	i := slices.IndexFunc(d.tables, func(t *Table) bool { return t.EndCut > first })
	return d.tables[i:]
}

// An Expiry says what a merge may leave out. The zero Expiry keeps everything.
type Expiry struct {
	// Floor returns where the retained records of a stream or a service begin. Its
	// extents below that are folded into one, which still gives its head and its totals.
	Floor func(name []byte) record.Offset
	// A name whose records are all below its floor, and below Forget, is left out, and is from then
	// on a new one. Only a merge of the whole directory does that, or an older extent would become its head.
	Forget record.Offset
}

// Merge writes the table that replaces the newest ones when MergeDue. Open it, and give it to With.
func (d Directory) Merge(to io.Writer, expiry Expiry) error { return d.merge(to, expiry, tableLayout) }

func (d Directory) merge(to io.Writer, expiry Expiry, l layout) error {
	tables := d.toMerge()
	if len(tables) < len(d.tables) {
		expiry.Forget = 0
	}
	var salts []byte
	for _, t := range tables {
		salts = le.AppendUint64(salts, t.file.salt)
	}
	m := merger{Expiry: expiry, fileWriter: fileWriter{layout: l, to: to, salt: xxhash.Sum64(salts)}}
	for r, err := range mergedRows(tables, wholeFile(scanBytes)) {
		if err != nil {
			return err
		}
		if m.take(r); m.err != nil {
			return m.err
		}
	}
	m.endName()
	span, newest := tables[0].Span, tables[len(tables)-1]
	span.EndCut, span.Range.To = newest.EndCut, newest.Range.To
	return m.finish(tableMagic, &span)
}

type merger struct {
	Expiry
	fileWriter
	// name is the one whose rows are coming, and expired has those of them that are below its floor.
	name    []byte
	floor   record.Offset
	expired Extent
}

func (m *merger) take(r row) {
	if !bytes.Equal(r.name, m.name) {
		m.endName()
		if m.name = append(m.name[:0], r.name...); m.Floor != nil {
			m.floor = m.Floor(m.name[1:])
		}
	}
	if r.To <= m.floor {
		m.expired = m.expired.join(r.Extent)
		return
	}
	m.write(m.expired)
	m.write(r.Extent)
	m.expired = Extent{}
}

func (m *merger) endName() {
	if m.expired.To > m.Forget {
		m.write(m.expired)
	}
	m.expired = Extent{}
}

func (m *merger) write(x Extent) {
	if x.Records > 0 {
		var value [3 * binary.MaxVarintLen64]byte
		m.add(key{m.name, x.To - 1}, x.append(value[:0]), nil)
	}
}
