package pack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A block is entries in order of key, and is the unit of reading, checking and compression:
//
//	block    entries, perhaps compressed | compression (1) | checksum (4)
//	entry    shared | length of the rest | rest of the name | offset | length of the value | value
//
// Numbers are uvarints. shared is how much of the name is that of the entry before. If it is the
// same name, the offset is the distance from that entry's. The checksum is CRC-32C, seeded with the
// file's salt and the block's position, so a block from another file or place doesn't pass.
const (
	uncompressed = iota
	compressedS2
)

const (
	// These bound what a damaged or hostile block can make a reader allocate. The largest record is about 4 MiB.
	maxBlockBytes   = 16 << 20
	maxBlockEntries = 1 << 16
	// maxNameBytes is a record's longest name, after its class.
	maxNameBytes = 1 + 255
)

// ErrDamaged is in the error for a file that is not as it was written. Any other error is the
// source's own, and says nothing about the file.
var ErrDamaged = logfile.ErrDamaged

func damaged(what string) error { return fmt.Errorf("%w: %s", ErrDamaged, what) }

// A key orders entries: by name, and then by offset.
type key struct {
	name   []byte
	offset record.Offset
}

func (k key) compare(other key) int {
	return cmp.Or(bytes.Compare(k.name, other.name), cmp.Compare(k.offset, other.offset))
}

type entry struct {
	key
	value []byte
}

// firstFrom returns the index of the first entry whose key is at least k.
func firstFrom(entries []entry, k key) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].compare(k) >= 0 })
}

// A blockBuilder encodes entries, which it must be given in order.
type blockBuilder struct {
	bytes []byte
	last  key
}

// add appends an entry whose value is head and then tail.
func (b *blockBuilder) add(k key, head, tail []byte) {
	shared, offset := 0, k.offset
	if len(b.bytes) > 0 {
		for n := min(len(k.name), len(b.last.name)); shared < n && k.name[shared] == b.last.name[shared]; {
			shared++
		}
		if shared == len(k.name) && shared == len(b.last.name) {
			offset -= b.last.offset
		}
	}
	out := binary.AppendUvarint(b.bytes, uint64(shared))
	out = append(binary.AppendUvarint(out, uint64(len(k.name)-shared)), k.name[shared:]...)
	out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(offset)), uint64(len(head)+len(tail)))
	b.bytes = append(append(out, head...), tail...)
	b.last = key{append(b.last.name[:shared], k.name[shared:]...), k.offset}
}

// sealBlock appends a block to out. It is compressed only if try is set and that saves an eighth, since every read then pays for it.
func sealBlock(out, plain []byte, seed uint32, try bool) (_ []byte, compressed bool) {
	start := len(out)
	if try {
		room := s2.MaxEncodedLen(len(plain))
		out = slices.Grow(out, room)
		if packed := s2.Encode(out[start:start+room], plain); len(packed) <= len(plain)-len(plain)/8 {
			return logfile.Seal(append(out[:start+len(packed)], compressedS2), start, seed), true
		}
	}
	return logfile.Seal(append(append(out, plain...), uncompressed), start, seed), false
}

// unseal checks a block, and returns the bytes of its entries.
func (r *blockReader) unseal(sealed []byte, seed uint32) ([]byte, error) {
	b, ok := logfile.Unseal(sealed, seed)
	if !ok || len(b) == 0 {
		return nil, damaged("a block has a wrong checksum")
	}
	b, compression := b[:len(b)-1], b[len(b)-1]
	if compression == uncompressed {
		return b, nil
	}
	if size, err := s2.DecodedLen(b); compression == compressedS2 && err == nil && size <= maxBlockBytes {
		if plain, err := s2.Decode(r.plain[:cap(r.plain)], b); err == nil {
			r.plain = plain
			return plain, nil
		}
	}
	return nil, damaged("a block can't be decompressed")
}

// A blockReader decodes blocks. What it returns is valid until its next call.
type blockReader struct {
	entries      []entry
	names, plain []byte
	// run is for the sealed blocks of a Streamed source.
	run []byte
}

// decode returns a block's entries, of which there is at least one. Their values are parts of b.
func (r *blockReader) decode(b []byte) ([]entry, error) {
	entries, names, in := r.entries[:0], r.names[:0], numbers{rest: b}
	var last key
	for len(in.rest) > 0 {
		shared := in.next()
		rest := in.bytes()
		k := key{last.name, record.Offset(in.next())}
		value := in.bytes()
		if in.failed || shared > uint64(len(last.name)) || int(shared)+len(rest) > maxNameBytes || len(entries) == maxBlockEntries {
			return nil, damaged("a block has a malformed entry")
		}
		if int(shared) == len(last.name) && len(rest) == 0 {
			k.offset += last.offset
		} else {
			start := len(names)
			names = append(append(names, last.name[:shared]...), rest...)
			k.name = names[start:len(names):len(names)]
		}
		if len(entries) > 0 && k.compare(last) <= 0 {
			return nil, damaged("a block is out of order")
		}
		entries, last = append(entries, entry{k, value}), k
	}
	if r.entries, r.names = entries, names; len(entries) == 0 {
		return nil, damaged("a block is empty")
	}
	return entries, nil
}

// numbers reads uvarints from the front of some bytes. After a failure it gives zeros.
type numbers struct {
	rest   []byte
	failed bool
}

func (n *numbers) next() uint64 {
	value, size := binary.Uvarint(n.rest)
	if size <= 0 {
		n.rest, n.failed = nil, true
		return 0
	}
	n.rest = n.rest[size:]
	return value
}

// bytes reads a length, and then so many bytes.
func (n *numbers) bytes() []byte {
	size := n.next()
	if size > uint64(len(n.rest)) {
		n.rest, n.failed = nil, true
		return nil
	}
	b := n.rest[:size:size]
	n.rest = n.rest[size:]
	return b
}

// done reports whether all was read, and well.
func (n *numbers) done() bool { return !n.failed && len(n.rest) == 0 }
