package storage

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/harborline/tideline/internal/protocol/record"
)

// blockEntries is how many entries are packed together. A block is split at twice as many.
const blockEntries = 32

// An entryList is a list of entries that takes about 9 bytes for each, and not 32. Only the
// newest are kept as they are. The rest are packed in blocks, of which one at a time is
// unpacked: readers, repair and the janitor all work through neighbouring entries.
// So even reading the list changes it, and needs the catalog's lock.
type entryList struct {
	blocks []block
	// newest follows the blocks, which have inBlocks entries in all.
	newest   []entry
	inBlocks int

	// unpacked has the entries of blocks[current], unless it is empty.
	unpacked []entry
	current  int
}

// A block is a stretch of an entryList. It is never empty.
type block struct {
	// start is its first entry's place in the list, and first is that entry's position.
	start int
	first position
	// packed is nil if the block has changed since it was unpacked.
	packed []byte
}

func (l *entryList) len() int { return l.inBlocks + len(l.newest) }

func (l *entryList) at(i int) entry {
	if i >= l.inBlocks {
		return l.newest[i-l.inBlocks]
	}
	b := l.unpackAround(i)
	return l.unpacked[i-b.start]
}

// search returns the place of the first entry whose position is reached, or the list's
// length. All later positions must be reached too.
func (l *entryList) search(reached func(position) bool) int {
	among := func(entries []entry) int {
		return sort.Search(len(entries), func(i int) bool { return reached(entries[i].position) })
	}
	if len(l.newest) > 0 && !reached(l.newest[0].position) {
		return l.inBlocks + among(l.newest)
	}
	// The last search was probably close by.
	if i := among(l.unpacked); 0 < i && i < len(l.unpacked) {
		return l.blocks[l.current].start + i
	}
	next := sort.Search(len(l.blocks), func(i int) bool { return reached(l.blocks[i].first) })
	if next == 0 {
		return 0
	}
	l.unpack(next - 1)
	return l.blocks[l.current].start + among(l.unpacked)
}

// set replaces an entry by one with the same position.
func (l *entryList) set(i int, e entry) {
	if i >= l.inBlocks {
		l.newest[i-l.inBlocks] = e
		return
	}
	b := l.unpackAround(i)
	l.unpacked[i-b.start], b.packed = e, nil
}

func (l *entryList) insert(i int, e entry) {
	if i >= l.inBlocks {
		l.newest = slices.Insert(l.newest, i-l.inBlocks, e)
		if len(l.newest) == 2*blockEntries {
			l.blocks = append(l.blocks, newBlock(l.inBlocks, l.newest[:blockEntries]))
			l.newest, l.inBlocks = slices.Delete(l.newest, 0, blockEntries), l.inBlocks+blockEntries
		}
		return
	}
	b := l.unpackAround(i)
	l.unpacked = slices.Insert(l.unpacked, i-b.start, e)
	l.resized(1)
	if len(l.unpacked) == 2*blockEntries {
		l.blocks = slices.Insert(l.blocks, l.current+1, newBlock(b.start+blockEntries, l.unpacked[blockEntries:]))
		l.unpacked = l.unpacked[:blockEntries]
	}
}

func (l *entryList) delete(i int) {
	if i >= l.inBlocks {
		l.newest = slices.Delete(l.newest, i-l.inBlocks, i-l.inBlocks+1)
		return
	}
	b := l.unpackAround(i)
	l.unpacked = slices.Delete(l.unpacked, i-b.start, i-b.start+1)
	l.resized(-1)
}

// resized follows a change in the number of unpacked entries.
func (l *entryList) resized(by int) {
	l.inBlocks += by
	for i := l.current + 1; i < len(l.blocks); i++ {
		l.blocks[i].start += by
	}
	if len(l.unpacked) > 0 {
		b := &l.blocks[l.current]
		b.first, b.packed = l.unpacked[0].position, nil
		return
	}
	l.blocks = slices.Delete(l.blocks, l.current, l.current+1)
	if len(l.blocks) < cap(l.blocks)/4 {
		l.blocks = slices.Clone(l.blocks) // The memory of a bad day goes with its records.
	}
}

// unpackAround unpacks the block that has the i-th entry, and returns it.
func (l *entryList) unpackAround(i int) *block {
	if len(l.unpacked) == 0 || i < l.blocks[l.current].start || i >= l.blocks[l.current].start+len(l.unpacked) {
		l.unpack(sort.Search(len(l.blocks), func(b int) bool { return l.blocks[b].start > i }) - 1)
	}
	return &l.blocks[l.current]
}

// unpack makes a block the current one. It first packs any changes to the one before.
func (l *entryList) unpack(next int) {
	if len(l.unpacked) > 0 {
		if next == l.current {
			return
		}
		if b := &l.blocks[l.current]; b.packed == nil {
			*b = newBlock(b.start, l.unpacked)
		}
	}
	l.current, l.unpacked = next, l.blocks[next].appendTo(l.unpacked[:0])
}

// fields is an entry as numbers. A block has, for each entry, the difference of each
// from that of the entry before, as a varint. Most take one byte.
type fields [6]uint64

func (e entry) fields() fields {
	return fields{uint64(e.epoch), uint64(e.offset), uint64(e.count), uint64(e.bytes), uint64(e.contents), uint64(e.place)}
}

func (f *fields) entry() entry {
	return entry{position{record.Epoch(f[0]), record.Offset(f[1])}, uint32(f[2]), uint32(f[3]), contentsID(f[4]), uint32(f[5])}
}

func newBlock(start int, entries []entry) block {
	packed := make([]byte, 0, 32*blockEntries) // This is on the stack, and usually enough.
	previous := entry{position: entries[0].position}.fields()
	for _, e := range entries {
		for i, field := range e.fields() {
			packed = binary.AppendVarint(packed, int64(field-previous[i]))
			previous[i] = field
		}
	}
	return block{start, entries[0].position, slices.Clone(packed)}
}

// appendTo appends the block's entries.
func (b block) appendTo(entries []entry) []entry {
	f := entry{position: b.first}.fields()
	for rest := b.packed; len(rest) > 0; {
		for i := range f {
			difference, n := binary.Varint(rest)
			f[i], rest = f[i]+uint64(difference), rest[n:]
		}
		entries = append(entries, f.entry())
	}
	return entries
}
