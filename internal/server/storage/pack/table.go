package pack

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"

	"github.com/harborline/tideline/internal/protocol/record"
)

// An Extent says where one name's records are in one cut, or in several that overlap.
//
// In a table, its key is the name and the offset of its last record, and its value is
// the length of its range, Records and Bytes, as uvarints.
type Extent struct {
	// Range goes from the name's first record to just past its last. Other names' records lie between.
	record.Range
	Records, Bytes uint64
}

func (x Extent) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(x.To-x.From)), x.Records), x.Bytes)
}

// join returns the extent that has x, which may be zero, and another. If they overlap, the same
// records may be in both, so the counts are then the least that they can be.
func (x Extent) join(other Extent) Extent {
	if x.Records == 0 {
		return other
	}
	both := record.Range{From: min(x.From, other.From), To: max(x.To, other.To)}
	if x.From < other.To && other.From < x.To {
		return Extent{both, max(x.Records, other.Records), max(x.Bytes, other.Bytes)}
	}
	return Extent{both, x.Records + other.Records, x.Bytes + other.Bytes}
}

// WriteTable reads all of the pack, and writes its part of the directory.
func (p *Pack) WriteTable(to io.Writer) error {
	return p.writeTable(to, tableLayout, func(entry) error { return nil })
}

func (p *Pack) writeTable(to io.Writer, l layout, check func(entry) error) error {
	w := tableWriter{fileWriter: fileWriter{layout: l, to: to, salt: p.Digest}}
	last, changes := row{}, row{name: []byte{classAnyChange}}
	var records arena
	for e, err := range p.file.entries(wholeFile(wholeReadBytes)) {
		if err == nil {
			err = check(e)
		}
		if err != nil {
			return err
		}
		if bytes.HasPrefix(e.name, []byte{classOthers}) {
			other, err := p.restore(e, &records)
			if err != nil {
				return err
			}
			if records.free = records.beforeLast; !other.Record.ChangesTimer() {
				continue
			}
		}
		if !bytes.Equal(e.name, last.name) {
			w.write(last)
			last = row{name: append(last.name[:0], e.name...)}
		}
		x := Extent{record.Range{From: e.offset, To: e.offset + 1}, 1, uint64(len(e.name) + len(e.value))}
		if last.Extent = last.join(x); bytes.HasPrefix(e.name, []byte{classChanges}) {
			changes.Extent = changes.join(x)
		}
	}
	w.write(last)
	w.write(changes)
	return w.finish(tableMagic, &Span{Shard: p.Shard, Range: p.Range()})
}

type tableWriter struct {
	fileWriter
	value []byte
}

// write leaves out an empty row.
func (w *tableWriter) write(r row) {
	if r.Records > 0 && len(r.name) > 0 {
		w.value = r.append(w.value[:0])
		w.add(key{r.name, r.To - 1}, w.value, nil)
	}
}

// A Span says which part of a shard's history a table covers.
type Span struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	Range record.Range   `cbor:"4,keyasint"`
}

// A Table is an open part of a Directory. Its methods may be called from any goroutine.
type Table struct {
	Span
	file *file
	// hidden has the offsets whose extents are left out.
	hidden record.Ranges
}

// OpenTable reads the end of a table. The source must stay readable while the Table is in use.
func OpenTable(source io.ReaderAt, size int64) (t *Table, err error) {
	t = new(Table)
	if t.file, err = openFile(source, size, tableMagic, &t.Span); err != nil {
		return nil, err
	}
	if t.Range.From >= t.Range.To {
		return nil, damaged("it covers nothing")
	}
	return t, nil
}

// Without returns the same table, but for the extents that lie wholly in some ranges.
func (t *Table) Without(ranges record.Ranges) *Table { return &Table{t.Span, t.file, ranges} }

// ExtentsOf yields those of one of record.TrimmedWith's filters that overlap a range, in order, or ends with an error.
func (t *Table) ExtentsOf(f record.Filter, within record.Range) iter.Seq2[Extent, error] {
	s, _, _ := scanFor(f, within)
	return func(yield func(Extent, error) bool) { t.extents(s.from.name, within, false, yield) }
}

// Check reads all of the table's blocks from the source. With OpenTable, that covers every byte.
func (t *Table) Check() error {
	for _, err := range t.rows(wholeFile(wholeReadBytes)) {
		if err != nil {
			return err
		}
	}
	return nil
}

// A row is an extent with its stored name, which is valid until the next row.
type row struct {
	name []byte
	Extent
}

// rows yields what a scan finds, or ends with an error.
func (t *Table) rows(s scan) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		for e, err := range t.file.entries(s) {
			var r row
			if err == nil {
				r, err = t.decode(e)
			}
			if (err != nil || t.hidden.Reach(r.From) < r.To) && (!yield(r, err) || err != nil) {
				return
			}
		}
	}
}

func (t *Table) decode(e entry) (row, error) {
	in := numbers{rest: e.value}
	length, records, bytes := in.next(), in.next(), in.next()
	// A later release may add numbers to the value, which this one skips.
	if in.failed || len(e.name) == 0 || e.offset < t.Range.From || e.offset >= t.Range.To ||
		records == 0 || records > length || length > uint64(e.offset+1-t.Range.From) {
		return row{}, damaged("it has a malformed extent")
	}
	return row{e.name, Extent{record.Range{From: e.offset + 1 - record.Offset(length), To: e.offset + 1}, records, bytes}}, nil
}
