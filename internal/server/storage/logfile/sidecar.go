package logfile

import (
	"io"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A sidecar is a summary, which is all that stays in memory, then two tables
// for each span:
//
//	summary    span count (4) | end (8) | intact (8) | spans | checksum (4)
//	span       shard (4) | epoch (8) | first offset (8) | record count (4) | record bytes (4)
//	locations  position (4) | size (4) | record checksum (4), in offset order
//	names      key << 32 | the record's place in its span (8), sorted
//
// A span without records is one of a damaged file's Ends, and has no tables.
//
// Tables are cut into blocks of blockRows rows, each followed by a checksum, so
// that a look-up reads and verifies about a kilobyte. A block's checksum is
// seeded with the summary's: it passes only with the summary it was written for.
const (
	summaryBytes  = 20
	spanBytes     = 28
	locationBytes = 12
	nameBytes     = 8
	blockRows     = 128
)

// A Summary is what a sidecar says of its log file.
type Summary struct {
	Extent
	Spans []Span
	// Size is the size of the sidecar.
	Size int64
	Ends []End
}

// An End is a shard's last epoch in a file and where its records there ended, before the file was damaged.
type End struct {
	Segment
	Offset record.Offset
}

// summarize lays out a sidecar whose summary has the given checksum. It rewrites spans as saved ones.
func summarize(extent Extent, spans []Span, ends []End, seed uint32) Summary {
	sum := Summary{extent, spans, summarySize(int64(len(spans) + len(ends))), ends}
	for i, s := range spans {
		sum.Spans[i] = Span{Segment: s.Segment, Range: s.Range, Bytes: s.Bytes, Tables: uint32(sum.Size), Seed: seed}
		sum.Size = sum.Spans[i].names(nil).end()
	}
	return sum
}

func summarySize(spans int64) int64 { return summaryBytes + spans*spanBytes + sumBytes }

// Sidecar encodes the index of the file with the given salt.
func (x *Index) Sidecar(salt uint64, ends ...End) ([]byte, Summary) {
	return x.SidecarIn(nil, salt, ends...)
}

// SidecarIn is Sidecar, reusing buf.
func (x *Index) SidecarIn(buf []byte, salt uint64, ends ...End) ([]byte, Summary) {
	rows := slices.Clip(x.Spans)
	for _, end := range ends {
		rows = append(rows, Span{Segment: end.Segment, Range: record.Range{From: end.Offset, To: end.Offset}})
	}
	b := le.AppendUint32(buf[:0], uint32(len(rows)))
	b = le.AppendUint64(b, uint64(x.End))
	b = le.AppendUint64(b, uint64(x.Intact))
	for _, s := range rows {
		b = le.AppendUint32(b, uint32(s.Shard))
		b = le.AppendUint64(b, uint64(s.Epoch))
		b = le.AppendUint64(b, uint64(s.From))
		b = le.AppendUint32(b, uint32(s.count()))
		b = le.AppendUint32(b, s.Bytes)
	}
	b = Seal(b, 0, seedAt(salt, 0))
	seed := Sum(b)
	sum := summarize(x.Extent, slices.Clone(x.Spans), ends, seed)
	b = slices.Grow(b, int(sum.Size)-len(b))

	var names []uint64
	for _, s := range x.Spans {
		b = appendTable(b, seed, s.slots, func(b []byte, at slot) []byte {
			return le.AppendUint32(le.AppendUint32(le.AppendUint32(b, at.pos), at.size), at.sum)
		})
		names = names[:0]
		for i, at := range s.slots {
			names = append(names, nameRow(at.key, i))
		}
		slices.Sort(names)
		b = appendTable(b, seed, names, le.AppendUint64)
	}
	return b, sum
}

func nameRow(key uint32, place int) uint64 { return uint64(key)<<32 | uint64(place) }

func appendTable[T any](b []byte, seed uint32, rows []T, appendRow func([]byte, T) []byte) []byte {
	for block := range slices.Chunk(rows, blockRows) {
		start := len(b)
		for _, row := range block {
			b = appendRow(b, row)
		}
		b = Seal(b, start, seed^uint32(start))
	}
	return b
}

// A SidecarReader keeps its buffers between calls, so the Spans that it returns are valid
// only until the next. The zero SidecarReader is ready to use.
type SidecarReader struct {
	summary, block []byte
	spans          []Span
}

// Summary reads the summary of a sidecar of the given size.
func (sr *SidecarReader) Summary(r io.ReaderAt, size int64, salt uint64) (Summary, error) {
	var count [4]byte
	if _, err := r.ReadAt(count[:], 0); err != nil {
		return Summary{}, err
	}
	n := summarySize(int64(le.Uint32(count[:])))
	if n > size {
		return Summary{}, ErrDamaged
	}
	sr.summary = slices.Grow(sr.summary[:0], int(n))
	sealed := sr.summary[:n]
	if err := readFull(r, sealed, 0); err != nil {
		return Summary{}, err
	}
	b, ok := Unseal(sealed, seedAt(salt, 0))
	if !ok {
		return Summary{}, ErrDamaged
	}
	sr.spans = slices.Grow(sr.spans[:0], len(b)/spanBytes)
	var ends []End
	for row := range slices.Chunk(b[summaryBytes:], spanBytes) {
		s := Span{Segment: Segment{record.ShardID(le.Uint32(row)), record.Epoch(le.Uint64(row[4:]))}}
		s.From, s.Bytes = record.Offset(le.Uint64(row[12:])), le.Uint32(row[24:])
		switch s.To = s.From + record.Offset(le.Uint32(row[20:])); {
		case s.To < s.From:
			return Summary{}, ErrDamaged
		case s.To == s.From:
			ends = append(ends, End{s.Segment, s.To})
		default:
			sr.spans = append(sr.spans, s)
		}
	}
	sum := summarize(Extent{int64(le.Uint64(b[4:])), int64(le.Uint64(b[12:]))}, sr.spans, ends, Sum(sealed))
	if sum.Size != size {
		return Summary{}, ErrDamaged
	}
	return sum, nil
}

// Check verifies every byte of a sidecar.
func (sr *SidecarReader) Check(b io.ReaderAt, size int64, salt uint64) (Summary, error) {
	sum, err := sr.Summary(b, size, salt)
	if err != nil {
		return Summary{}, err
	}
	for _, s := range sum.Spans {
		for _, t := range []table{s.locations(b), s.names(b)} {
			t.buf = sr.block
			for i := 0; i < t.rows; i += blockRows {
				if _, err := t.row(i); err != nil {
					return Summary{}, err
				}
			}
			sr.block = t.buf
		}
	}
	return sum, nil
}

// A table reads rows of a sidecar, and keeps the last block that it verified.
type table struct {
	r        io.ReaderAt
	start    int64
	rows     int
	rowBytes int
	seed     uint32

	buf     []byte
	current int // the number of the block in buf, or -1
}

func (s Span) locations(sidecar io.ReaderAt) table {
	return table{r: sidecar, start: int64(s.Tables), rows: s.count(), rowBytes: locationBytes, seed: s.Seed, current: -1}
}

func (s Span) names(sidecar io.ReaderAt) table {
	t := s.locations(sidecar)
	t.start, t.rowBytes = t.end(), nameBytes
	return t
}

func (t table) blocks() int { return (t.rows + blockRows - 1) / blockRows }

func (t table) end() int64 { return t.start + int64(t.rows*t.rowBytes+t.blocks()*sumBytes) }

// row returns bytes that begin with row i. They are valid until the next call.
func (t *table) row(i int) ([]byte, error) {
	if n := i / blockRows; n != t.current {
		pos := t.start + int64(n*(blockRows*t.rowBytes+sumBytes))
		size := min(blockRows, t.rows-n*blockRows)*t.rowBytes + sumBytes
		t.buf, t.current = slices.Grow(t.buf[:0], size)[:size], -1
		if err := readFull(t.r, t.buf, pos); err != nil {
			return nil, err
		}
		if _, ok := Unseal(t.buf, t.seed^uint32(pos)); !ok {
			return nil, ErrDamaged
		}
		t.current = n
	}
	return t.buf[i%blockRows*t.rowBytes:], nil
}

// search returns the first row of a table of names that is at least want.
//
// Keys are hashes, so the first probe goes to the block where want would be if
// they were spread evenly, and the second to its neighbour. A hot name can spoil
// that guess, so later probes halve what is left.
func (t *table) search(want uint64) (int, error) {
	lo, hi := 0, t.blocks()
	n := int((want >> 32) * uint64(hi) >> 32)
	for probes := 1; lo < hi; probes++ {
		first := n * blockRows
		block, err := t.row(first)
		if err != nil {
			return 0, err
		}
		rows, below := min(blockRows, t.rows-first), 0
		for below < rows && le.Uint64(block[below*nameBytes:]) < want {
			below++
		}
		switch below {
		case 0:
			hi, n = n, n-1
		case rows:
			lo, n = n+1, n+1
		default:
			return first + below, nil
		}
		if probes >= 2 {
			n = (lo + hi) / 2
		}
	}
	return min(lo*blockRows, t.rows), nil
}

func readFull(r io.ReaderAt, b []byte, pos int64) error {
	if n, err := r.ReadAt(b, pos); n < len(b) {
		return err
	}
	return nil
}
