package logfile

import (
	"hash/crc32"
	"io"
	"slices"

	"github.com/harborline/tideline/internal/record"
)

const (
	// stepRecords bounds one step of an unfiltered read.
	stepRecords = 1024
	// Neighbouring records are fetched together, up to fetchBytes at a time, as
	// long as they average no more than gapBytes apart.
	fetchBytes = 128 << 10
	gapBytes   = 32
)

// A Reader reads records through spans. It keeps buffers between calls, so a
// goroutine needs one of its own. The zero Reader is ready to use.
type Reader struct {
	span             Span
	locations, names table
	// places are the records that may match, as places in the span, in the order
	// of reading.
	places []int
	group  []location
}

// Read adds to page the span's records that match q, from page.Next on, and
// advances page.Next. The span must hold the next record to be read, and the
// page must not be full. An unfiltered read may stop short of the span's edge.
//
// log and sidecar are the span's files; sidecar is used only if it is Saved. An
// error means that one of them is damaged, and the page must be thrown away.
func (r *Reader) Read(s Span, log, sidecar io.ReaderAt, q record.Query, page *record.Page) error {
	locations, names := s.locations(sidecar), s.names(sidecar)
	locations.buf, names.buf = r.locations.buf, r.names.buf
	r.span, r.locations, r.names = s, locations, names

	step := stepOf(s, q, page.Next)
	if err := r.choose(int(step.From-s.From), int(step.To-s.From), q.Filter); err != nil {
		return err
	}
	edge := step.To
	if q.Backward {
		slices.Reverse(r.places)
		edge = step.From
	}
	for places := r.places; len(places) > 0; places = places[len(r.group):] {
		wanted := max(q.MaxRecords-len(page.Entries), 1)
		data, start, err := r.fetch(log, places[:min(wanted, len(places))])
		if err != nil {
			return err
		}
		for i, at := range r.group {
			e := record.Entry{Epoch: s.Epoch, Offset: s.From + record.Offset(places[i])}
			e.Record = slices.Clip(data[at.pos-start:][:at.size])
			if crc32.Checksum(e.Record, castagnoli) != at.sum || e.Record.Check() != nil {
				return ErrDamaged
			}
			if q.Filter.Matches(e.Record) && Fill(page, q, e) {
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

// stepOf returns the offsets that one call of Read covers.
func stepOf(s Span, q record.Query, next record.Offset) record.Range {
	limit := s.To - s.From
	if q.Filter.Class == record.All {
		limit = stepRecords
	}
	if q.Backward {
		return record.Range{From: next - min(limit, next-max(s.From, q.Range.From)), To: next}
	}
	return record.Range{From: next, To: next + min(limit, min(s.To, q.Range.To)-next)}
}

// choose sets r.places to those in [from, to) whose keys fit f, ascending.
func (r *Reader) choose(from, to int, f record.Filter) error {
	r.places = r.places[:0]
	first, last := keysOf(f)
	switch {
	case f.Class == record.All:
		for i := from; i < to; i++ {
			r.places = append(r.places, i)
		}
	case r.span.Saved():
		return r.chooseSaved(from, to, nameRow(first, from), nameRow(last, to-1))
	default:
		for i, at := range r.span.slots[from:to] {
			if at.key-first <= last-first {
				r.places = append(r.places, from+i)
			}
		}
	}
	return nil
}

func (r *Reader) chooseSaved(from, to int, firstRow, lastRow uint64) error {
	i, err := r.names.search(firstRow)
	if err != nil {
		return err
	}
	for ; i < r.names.rows; i++ {
		b, err := r.names.row(i)
		if err != nil {
			return err
		}
		row := le.Uint64(b)
		if row > lastRow {
			break
		}
		if place := int(uint32(row)); from <= place && place < to {
			r.places = append(r.places, place)
		}
	}
	slices.Sort(r.places)
	return nil
}

// fetch reads the first of places, and as many of the next as lie close to it.
// It returns the bytes from start on, and leaves their locations in r.group.
func (r *Reader) fetch(log io.ReaderAt, places []int) (data []byte, start uint32, err error) {
	var end, allowed uint32
	r.group = r.group[:0]
	for i, place := range places {
		at, err := r.locate(place)
		if err != nil {
			return nil, 0, err
		}
		from, to := at.pos, at.pos+at.size
		allowed += at.size + gapBytes
		if i > 0 {
			if from, to = min(from, start), max(to, end); to-from > min(allowed, fetchBytes) {
				break
			}
		}
		start, end, r.group = from, to, append(r.group, at)
	}
	data = make([]byte, end-start)
	return data, start, readFull(log, data, int64(start))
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
