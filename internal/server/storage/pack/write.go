package pack

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// Packs and tables are both sorted files:
//
//	data blocks | index blocks, the lowest level first | root block | description | footer
//
//	index entry  the last key of a block, and as its value that block's position and size (uvarints)
//	description  CBOR, sealed as a block is. Readers skip keys that they don't know
//	footer       salt (8) | size of the root (4) | size of the description (4) | index levels (1) |
//	             format (1) | magic (6) | checksum (4)
//
// Numbers in the footer are little-endian. Every format will end with its number, the magic and the
// checksum of 24 bytes, so that a newer one is not taken for damage. A file without entries has no root.
const (
	formatVersion = 1
	footerBytes   = 28
	packMagic     = "tlpack"
	tableMagic    = "tltabl"
)

var le = binary.LittleEndian

// A layout is the sizes that a writer aims for. Readers take any.
type layout struct {
	// An index has levels until one fits in rootBytes.
	dataBytes, indexBytes, rootBytes int
}

const (
	// tailBytes is how much of a file's end is read to open it. That has the root, unless the description is long.
	tailBytes = 64 << 10
	// writeBytes is how much is written at a time.
	writeBytes = 256 << 10
)

var (
	// A pack of 16 MiB has only its root for an index, so a stream takes one read after the opening.
	packLayout = layout{dataBytes: 16 << 10, indexBytes: 4 << 10, rootBytes: 56 << 10}
	// A table stays open, and its root in memory.
	tableLayout = layout{dataBytes: 4 << 10, indexBytes: 4 << 10, rootBytes: 16 << 10}
)

func seedAt(salt uint64, position int64) uint32 {
	return uint32(salt^salt>>32) ^ uint32(position) ^ uint32(position>>32)
}

// A fileWriter writes a sorted file. It keeps one index entry in memory for each block.
type fileWriter struct {
	layout
	to   io.Writer
	salt uint64
	err  error

	block blockBuilder
	// index has an entry for each block of the level that is being written.
	index []entry
	// out is what follows the written bytes.
	out     []byte
	written int64
	// misses counts the blocks in a row that did not compress, and skips how many more are not tried.
	misses, skips int
}

// add takes the next entry, whose value is head and then tail.
func (w *fileWriter) add(k key, head, tail []byte) {
	if len(w.block.bytes)+len(w.index) > 0 && k.compare(w.block.last) <= 0 {
		panic("pack: entries are written out of order")
	}
	if w.block.add(k, head, tail); len(w.block.bytes) >= w.dataBytes {
		w.endBlock()
	}
}

func (w *fileWriter) endBlock() {
	if len(w.block.bytes) == 0 {
		return
	}
	position := w.written + int64(len(w.out))
	place := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(position)), uint64(w.seal(w.block.bytes)))
	w.index = append(w.index, entry{key{bytes.Clone(w.block.last.name), w.block.last.offset}, place})
	w.block.bytes = w.block.bytes[:0]
	if len(w.out) >= writeBytes {
		w.flush()
	}
}

// Up to mostSkips blocks in a row may go untried, but none below leastSkippedBytes, as a table's are.
const mostSkips, leastSkippedBytes = 7, 8 << 10

// seal adds a block to the file, and returns its size there. Trying to compress takes longer than all the rest, and is
// wasted on payloads that are encrypted or compressed already. So after each miss it leaves more blocks untried.
func (w *fileWriter) seal(plain []byte) int {
	start, try := len(w.out), w.skips == 0 || len(plain) < leastSkippedBytes
	var compressed bool
	w.out, compressed = sealBlock(w.out, plain, seedAt(w.salt, w.written+int64(start)), try)
	switch {
	case compressed:
		w.misses, w.skips = 0, 0
	case try:
		w.skips = min(w.misses, mostSkips)
		w.misses++
	default:
		w.skips--
	}
	return len(w.out) - start
}

func (w *fileWriter) flush() {
	if w.err == nil {
		_, w.err = w.to.Write(w.out)
	}
	w.written, w.out = w.written+int64(len(w.out)), w.out[:0]
}

// finish writes all that follows the data, and returns the first error of any write.
func (w *fileWriter) finish(magic string, description any) error {
	var levels, rootBytes int
	for w.endBlock(); len(w.index) > 0; w.endBlock() {
		levels++
		level := w.index
		w.index = nil
		var root blockBuilder
		for _, e := range level {
			root.add(e.key, e.value, nil)
		}
		if len(root.bytes) <= w.rootBytes || len(level) == 1 {
			rootBytes = w.seal(root.bytes)
			break
		}
		for i, e := range level {
			// With at least two entries in a block, each level is smaller than the last, however long the names are.
			if w.block.add(e.key, e.value, nil); len(w.block.bytes) >= w.indexBytes && i%2 == 1 {
				w.endBlock()
			}
		}
	}
	descriptionBytes := w.seal(codec.Append(nil, description))
	start := len(w.out)
	w.out = le.AppendUint32(le.AppendUint32(le.AppendUint64(w.out, w.salt), uint32(rootBytes)), uint32(descriptionBytes))
	w.out = logfile.Seal(append(append(w.out, byte(levels), formatVersion), magic...), start, 0)
	w.flush()
	return w.err
}
