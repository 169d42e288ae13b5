package logfile

import (
	"hash/crc32"
	"io"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	// stepRecords bounds the records that one call of Read looks at.
	stepRecords = 512
	// Neighbouring records are fetched as one piece, as long as they are no more
	// than gapBytes apart.
	gapBytes = 32
	// maxGatherBytes is about the most that is fetched at once. A larger buffer
	// seldom fits a gap in the heap, and would be in fresh pages.
	maxGatherBytes = 15 << 10
)

// A Piece is some bytes of a file.
type Piece struct{ Pos, Size int }

// A Log is a log file, open for reading.
type Log interface {
	// Gather fills dst with the pieces, end to end.
	Gather(dst []byte, pieces []Piece) error
}

// Gather reads the pieces into dst one at a time.
func Gather(r io.ReaderAt, dst []byte, pieces []Piece) error {
	for _, p := range pieces {
		if err := readFull(r, dst[:p.Size], int64(p.Pos)); err != nil {
			return err
		}
		dst = dst[p.Size:]
	}
	return nil
}

// An Arena is memory for records that are all dropped at one time. The zero Arena is ready to use.
type Arena struct {
	// The first used chunks have records, and free is what is left of the last of those.
	chunks [][]byte
	used   int
	free   []byte
}

const chunkBytes = 256 << 10

// Reset lets the memory be used again.
func (a *Arena) Reset() { a.used, a.free = 0, nil }

func (a *Arena) take(n int) []byte {
	if a == nil || n > chunkBytes {
		return make([]byte, n)
	}
	if len(a.free) < n {
		if a.used == len(a.chunks) {
			a.chunks = append(a.chunks, make([]byte, chunkBytes))
		}
		a.free = a.chunks[a.used]
		a.used++
	}
	taken := a.free[:n:n]
	a.free = a.free[n:]
	return taken
}

// A Reader reads records through spans. It keeps buffers between calls, so a
// goroutine needs one of its own. The zero Reader is ready to use.
type Reader struct {
	// Arena has room for the records that it reads. If it is nil, they are allocated.
	Arena *Arena

	span             Span
	locations, names table
	// places are the records that may match, as places in the span, in the order
	// of reading.
	places []int
	// pieces is what to fetch for the next few of them, and group says where each
	// is in the result.
	pieces []Piece
	group  []location
}

// Read adds to page the span's records that match q, from page.Next on, and
// advances page.Next. The span must hold the next record to be read, and the
// page must not be full. A read may stop short of the span's edge.
//
// log and sidecar are the span's files; sidecar is used only if it is Saved. An
// error means that one of them is damaged, and the page must be thrown away.
func (r *Reader) Read(s Span, log Log, sidecar io.ReaderAt, q record.Query, page *record.Page) error {
	locations, names := s.locations(sidecar), s.names(sidecar)
	locations.buf, names.buf = r.locations.buf, r.names.buf
	r.span, r.locations, r.names = s, locations, names

	edge, err := r.choose(q, page.Next)
	if err != nil {
		return err
	}
	page.Entries = slices.Grow(page.Entries, max(min(len(r.places), q.MaxRecords-len(page.Entries)), 0))
	for places := r.places; len(places) > 0; places = places[len(r.group):] {
		size, err := r.plan(places, q.MaxRecords-len(page.Entries), q.MaxBytes-page.Bytes)
		if err != nil {
			return err
		}
		data := r.Arena.take(size)
		if err := log.Gather(data, r.pieces); err != nil {
			return err
		}
		for i, at := range r.group {
			e := record.Entry{Epoch: s.Epoch, Offset: s.From + record.Offset(places[i])}
			e.Record = slices.Clip(data[at.pos:][:at.size])
			if crc32.Checksum(e.Record, castagnoli) != at.sum || e.Record.Check() != nil {
				return ErrDamaged
			}
			if q.Matches(e.Record) && Fill(page, q, e) {
				return nil
			}
		}
	}
	page.Next = edge
	return nil
}

// Fill adds e to page, moves page.Next past it, and reports whether page is full.
func Fill(page *record.Page, q record.Query, e record.Entry) bool {
	page.Add(e)
	if page.Next = e.Offset; !q.Backward {
		page.Next++
	}
	return page.Full(q)
}

// choose sets r.places to the next records whose keys fit q's filter, and returns
// the offset up to which there are no others.
func (r *Reader) choose(q record.Query, next record.Offset) (edge record.Offset, err error) {
	s := r.span
	from, to := int(next-s.From), int(min(s.To, q.Range.To)-s.From)
	if q.Backward {
		from, to = int(max(s.From, q.Range.From)-s.From), from
	}
	r.places = r.places[:0]
	if q.Filter.Class != record.All && s.Saved() {
		to, err = r.chooseSaved(from, to, q)
	} else {
		from, to = r.chooseInOrder(from, to, q)
	}
	if q.Backward {
		return s.From + record.Offset(from), err
	}
	return s.From + record.Offset(to), err
}

// chooseInOrder looks at each of the places [from, to) until it has enough, and
// returns the ones that it looked at.
func (r *Reader) chooseInOrder(from, to int, q record.Query) (int, int) {
	first, last := keysOf(q.Filter)
	i, end, step := from, to, 1
	if q.Backward {
		i, end, step = to-1, from-1, -1
	}
	for ; i != end && len(r.places) < stepRecords; i += step {
		if q.Filter.Class == record.All || r.span.slots[i].key-first <= last-first {
			r.places = append(r.places, i)
		}
	}
	if q.Backward {
		return i + 1, to
	}
	return from, i
}

// chooseSaved looks up the places in [from, to) by name. If it has enough before
// it gets to the end, it returns a lower to.
func (r *Reader) chooseSaved(from, to int, q record.Query) (int, error) {
	first, last := keysOf(q.Filter)
	i, err := r.names.search(nameRow(first, from))
	if err != nil {
		return 0, err
	}
	// The rows of one key are in order of place, so they can be left for later.
	mayStop := first == last && !q.Backward
	for lastRow := nameRow(last, to-1); i < r.names.rows; i++ {
		b, err := r.names.row(i)
		if err != nil {
			return 0, err
		}
		row := le.Uint64(b)
		if row > lastRow {
			break
		}
		place := int(uint32(row))
		if mayStop && len(r.places) == stepRecords {
			return place, nil
		}
		if from <= place && place < to {
			r.places = append(r.places, place)
		}
	}
	if slices.Sort(r.places); q.Backward {
		slices.Reverse(r.places)
	}
	return to, nil
}

// plan sets r.pieces and r.group for the first of places, and for as many more as
// the page has room for. It returns the size of the pieces.
func (r *Reader) plan(places []int, roomRecords, roomBytes int) (size int, err error) {
	r.pieces, r.group = r.pieces[:0], r.group[:0]
	end := 0
	for i, place := range places {
		if i > 0 && (i >= roomRecords || size >= min(roomBytes, maxGatherBytes)) {
			break
		}
		at, err := r.locate(place)
		if err != nil {
			return 0, err
		}
		pos := int(at.pos)
		if gap := pos - end; i > 0 && 0 <= gap && gap <= gapBytes {
			r.pieces[len(r.pieces)-1].Size += gap + int(at.size)
			size += gap
		} else {
			r.pieces = append(r.pieces, Piece{pos, int(at.size)})
		}
		r.group = append(r.group, location{uint32(size), at.size, at.sum})
		size, end = size+int(at.size), pos+int(at.size)
	}
	return size, nil
}

func (r *Reader) locate(place int) (location, error) {
	if !r.span.Saved() {
		return r.span.slots[place].location, nil
	}
	b, err := r.locations.row(place)
	if err != nil {
		return location{}, err
	}
	return location{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:])}, nil
}
