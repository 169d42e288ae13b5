package logfile

import (
	"bytes"
	"io"
	"math"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	windowBytes = 1 << 20
	pageBytes   = 4096
)

// An Extent measures the good batches of a file. Two scans that give the same
// Extent found the same batches, which is how new damage is told from old.
type Extent struct {
	// End is the position after the last good batch.
	End int64
	// Intact is the size of all good batches. If it is less than End, some batch
	// before the last is damaged. A crash can tear only the last.
	Intact int64
}

func (e *Extent) add(b Batch) { *e = Extent{b.End(), e.Intact + int64(len(b.Bytes))} }

// Scan calls visit with each good batch in the first size bytes of a file.
// Whatever is torn, damaged or unreadable is passed over. A batch's bytes are
// valid only during its visit.
func Scan(r io.ReaderAt, size int64, salt uint64, visit func(Batch)) Extent {
	return new(Scanner).Scan(r, size, salt, visit)
}

// A Scanner keeps its buffer from one file to the next. The zero Scanner is ready to use.
type Scanner struct{ window window }

// Scan is like the function of that name.
func (s *Scanner) Scan(r io.ReaderAt, size int64, salt uint64, visit func(Batch)) Extent {
	var found Extent
	w := &s.window
	*w = window{r: r, size: min(size, math.MaxUint32), buf: w.buf[:0]}
	for pos := int64(0); pos+headerBytes+sumBytes <= w.size; {
		b, ok := w.batchAt(pos, salt)
		if !ok {
			pos = w.seek(pos+1, salt)
			continue
		}
		visit(b)
		found.add(b)
		pos = b.End()
	}
	return found
}

// A window buffers the part of a file that a scan has reached.
type window struct {
	r     io.ReaderAt
	size  int64
	start int64
	buf   []byte
}

func (w *window) batchAt(pos int64, salt uint64) (Batch, bool) {
	header := w.from(pos, headerBytes)
	n := headerBytes + int64(le.Uint32(header[saltBytes:])) + sumBytes
	if le.Uint64(header) != salt || pos+n > w.size {
		return Batch{}, false
	}
	b := Batch{pos, w.from(pos, n)[:n]}
	_, ok := Unseal(b.Bytes, seedAt(salt, pos))
	return b, ok && b.Walk(func(record.ShardID, record.Entry, int64) {})
}

// seek returns the first position from pos on that holds the salt, or the size.
func (w *window) seek(pos int64, salt uint64) int64 {
	mark := le.AppendUint64(nil, salt)
	for pos+saltBytes <= w.size {
		b := w.from(pos, saltBytes)
		if i := bytes.Index(b, mark); i >= 0 {
			return pos + int64(i)
		}
		pos += int64(len(b)) - (saltBytes - 1)
	}
	return w.size
}

// from returns at least n bytes from pos on. They must lie within the size.
func (w *window) from(pos, n int64) []byte {
	if pos < w.start || pos+n > w.start+int64(len(w.buf)) {
		want := int(min(max(n, windowBytes), w.size-pos))
		w.start, w.buf = pos, slices.Grow(w.buf[:0], want)[:want]
		ReadAround(w.r, w.buf, w.start)
	}
	return w.buf[pos-w.start:]
}

// ReadAround fills buf from a position. After an error it goes a page at a time, leaving zeros
// for those that fail, so that a bad sector costs no more than a flipped bit.
func ReadAround(r io.ReaderAt, buf []byte, start int64) {
	done, _ := r.ReadAt(buf, start)
	for done < len(buf) {
		pos := start + int64(done)
		page := buf[done:min(done+int(pageBytes-pos%pageBytes), len(buf))]
		n, _ := r.ReadAt(page, pos)
		clear(page[n:])
		done += len(page)
	}
}
