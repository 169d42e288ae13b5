package pack

import (
	"encoding/binary"
	"io"
	"iter"

	"github.com/harborline/tideline/internal/protocol/record"
)

// An Extent says where one name's records are in one cut. Once retention has passed
// them, a merge folds that name's extents into one.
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

// join returns the extent that has x, which may be zero, and then later.
func (x Extent) join(later Extent) Extent {
	if x.Records > 0 {
		later.From, later.Records, later.Bytes = x.From, x.Records+later.Records, x.Bytes+later.Bytes
	}
	return later
}

// A Span says which part of a shard's history a table covers.
type Span struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	// The table has the cuts from FirstCut up to, but not including, EndCut.
	FirstCut uint64       `cbor:"2,keyasint"`
	EndCut   uint64       `cbor:"3,keyasint"`
	Range    record.Range `cbor:"4,keyasint"`
}

// A Table is an open part of a Directory. Its methods may be called from any goroutine.
type Table struct {
	Span
	file *file
}

// OpenTable reads the end of a table. The source must stay readable while the Table is in use.
func OpenTable(source io.ReaderAt, size int64) (t *Table, err error) {
	t = new(Table)
	if t.file, err = openFile(source, size, tableMagic, &t.Span); err != nil {
		return nil, err
	}
	if t.FirstCut >= t.EndCut || t.Range.From >= t.Range.To {
		return nil, damaged("it covers nothing")
	}
	return t, nil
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
			if !yield(r, err) || err != nil {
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
