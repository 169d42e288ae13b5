package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// ErrFormat is in the error for a sound file that a later release has written.
var ErrFormat = errors.New("written in a format that this version of Tideline doesn't know")

// A file is an open sorted file. write.go has the format. It is never modified, so any goroutine may read it.
type file struct {
	source io.ReaderAt
	salt   uint64
	levels int
	root   []entry
	// rootAt is where the blocks below the root end.
	rootAt int64
	// salvaging has scans pass over damaged blocks.
	salvaging bool
}

// openFile reads the end of a file, and decodes its description. As a rule that takes one read.
func openFile(source io.ReaderAt, size int64, magic string, description any) (*file, error) {
	if size < footerBytes {
		return nil, damaged("it is too short")
	}
	f := &file{source: source}
	tail, err := f.readAt(max(size-tailBytes, 0), size, nil)
	if err != nil {
		return nil, err
	}
	footer, ok := logfile.Unseal(tail[len(tail)-footerBytes:], 0)
	switch {
	case !ok || string(footer[18:]) != magic:
		return nil, damaged("it has no footer")
	case footer[17] != formatVersion:
		return nil, fmt.Errorf("%w (format %d, not %d)", ErrFormat, footer[17], formatVersion)
	}
	rootBytes, descriptionBytes := int64(le.Uint32(footer[8:])), int64(le.Uint32(footer[12:]))
	f.salt, f.levels, f.rootAt = le.Uint64(footer), int(footer[16]), size-footerBytes-descriptionBytes-rootBytes
	if f.rootAt < 0 || (f.levels == 0) != (rootBytes == 0) || max(rootBytes, descriptionBytes) > maxBlockBytes {
		return nil, damaged("its footer doesn't fit it")
	}
	if size-f.rootAt > int64(len(tail)) {
		if tail, err = f.readAt(f.rootAt, size, nil); err != nil {
			return nil, err
		}
	}
	tail = tail[int64(len(tail))-(size-f.rootAt):]

	plain, err := new(blockReader).unseal(tail[rootBytes:][:descriptionBytes], seedAt(f.salt, f.rootAt+rootBytes))
	if err != nil {
		return nil, err
	}
	if err := codec.Decode(plain, description); err != nil {
		return nil, damaged("its description is malformed: " + err.Error())
	}
	if f.levels > 0 {
		// The copy lets the rest of the tail go.
		f.root, err = f.decode(new(blockReader), bytes.Clone(tail[:rootBytes]), f.rootAt)
	}
	return f, err
}

// Bytes is a source in memory, which is read without copying.
type Bytes []byte

// ReadAt implements io.ReaderAt.
func (b Bytes) ReadAt(p []byte, at int64) (int, error) { return bytes.NewReader(b).ReadAt(p, at) }

// Streamed is a source that is read once from end to end, and whose reads cost little. It is read in
// pieces that fit in the processor's cache, into a buffer that is used again.
type Streamed struct{ io.ReaderAt }

const streamedBytes = 448 << 10

// readAt uses buf if that is large enough.
func (f *file) readAt(from, to int64, buf []byte) ([]byte, error) {
	if all, ok := f.source.(Bytes); ok && to <= int64(len(all)) {
		return all[from:to:to], nil
	}
	b := slices.Grow(buf[:0], int(to-from))[:to-from]
	n, err := f.source.ReadAt(b, from)
	switch {
	case n == len(b):
		return b, nil
	case err == io.EOF:
		return nil, damaged("it is cut short")
	}
	return nil, err
}

func (f *file) decode(r *blockReader, sealed []byte, position int64) ([]entry, error) {
	plain, err := r.unseal(sealed, seedAt(f.salt, position))
	if err != nil {
		return nil, err
	}
	return r.decode(plain)
}

// A scan asks for the entries with keys from one up to, but not including, another.
type scan struct {
	from, to key
	backward bool
	// ahead is how many bytes of neighbouring data blocks to take in one read. Each read takes at least one block.
	ahead int64
}

// wholeFile scans every entry. No name begins with 0xff, since it begins with its class.
func wholeFile(ahead int64) scan { return scan{to: key{name: []byte{0xff}}, ahead: ahead} }

// ofName scans the entries of one name in a range of offsets.
func ofName(name []byte, r record.Range) scan {
	return scan{from: key{name, r.From}, to: key{name, r.To}}
}

// withPrefix scans the entries of all names with a prefix.
func withPrefix(prefix []byte) scan {
	beyond := slices.Concat(prefix, bytes.Repeat([]byte{0xff}, maxNameBytes))
	return scan{from: key{name: prefix}, to: key{beyond, math.MaxUint64}}
}

// entries yields what s asks for, or ends with an error. An entry is valid until the next is yielded.
func (f *file) entries(s scan) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		if f.levels == 0 || s.from.compare(s.to) >= 0 {
			return
		}
		w := walk{f, s, func(e entry) bool { return yield(e, nil) }}
		if _, err := w.below(f.root, f.levels, nil); err != nil {
			yield(entry{}, err)
		}
	}
}

type walk struct {
	*file
	scan
	visit func(entry) bool
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// below visits the entries under a block of the index, which must all come after a key, if that
// is not nil. The data is at level 0. It returns false once the visitor has had enough.
func (w walk) below(index []entry, level int, after *key) (more bool, err error) {
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	var run blockRun
	first, end := firstFrom(index, w.from), min(firstFrom(index, w.to)+1, len(index))
	for n := range end - first {
		i, unread := first+n, index[first+n:end]
		if w.backward {
			i, unread = end-1-n, index[first:end-n]
		}
		at, err := w.placeOf(index[i])
		if err == nil && !run.has(at) {
			run, err = w.readRun(reader, at, unread, level)
		}
		if err != nil {
			return false, err
		}
		entries, err := w.decode(reader, run.bytes[at.from-run.from:at.to-run.from], at.from)
		if err != nil && w.salvaging {
			continue
		} else if err != nil {
			return false, err
		}
		before := after
		if i > 0 {
			before = &index[i-1].key
		}
		// With these bounds no block can be reached twice, whatever a hostile index says.
		if before != nil && entries[0].compare(*before) <= 0 || entries[len(entries)-1].compare(index[i].key) != 0 {
			return false, damaged("a block is not the one that its index describes")
		}
		if level > 1 {
			more, err = w.below(entries, level-1, before)
		} else {
			more = w.visitData(entries)
		}
		if !more {
			return false, err
		}
	}
	return true, nil
}

func (w walk) visitData(entries []entry) (more bool) {
	entries = entries[firstFrom(entries, w.from):firstFrom(entries, w.to)]
	for i := range entries {
		if w.backward {
			i = len(entries) - 1 - i
		}
		if !w.visit(entries[i]) {
			return false
		}
	}
	return true
}

// A place is where some bytes of the file are.
type place struct{ from, to int64 }

func (f *file) placeOf(index entry) (place, error) {
	in := numbers{rest: index.value}
	from, size := in.next(), in.next()
	if !in.done() || size == 0 || size > maxBlockBytes || from > uint64(f.rootAt) || size > uint64(f.rootAt)-from {
		return place{}, damaged("its index points outside it")
	}
	return place{int64(from), int64(from + size)}, nil
}

// A blockRun is neighbouring blocks that were read together.
type blockRun struct {
	place
	bytes []byte
}

func (r blockRun) has(p place) bool { return r.from <= p.from && p.to <= r.to }

// readRun reads the next block, and those data blocks after it that the scan will want.
// unread has the index entries of all that it may still want, that block's included.
func (w walk) readRun(reader *blockReader, run place, unread []entry, level int) (blockRun, error) {
	_, streamed := w.source.(Streamed)
	if streamed {
		w.ahead = min(w.ahead, streamedBytes)
	}
	for n := 1; level == 1 && n < len(unread) && run.to-run.from < w.ahead; n++ {
		i := n
		if w.backward {
			i = len(unread) - 1 - n
		}
		next, err := w.placeOf(unread[i])
		if err != nil || next.from != run.to && next.to != run.from {
			break
		}
		run = place{min(run.from, next.from), max(run.to, next.to)}
	}
	var buf []byte
	if streamed {
		reader.run = slices.Grow(reader.run[:0], int(run.to-run.from))
		buf = reader.run
	}
	b, err := w.readAt(run.from, run.to, buf)
	return blockRun{run, b}, err
}
