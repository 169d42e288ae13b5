package logfile

import (
	"io"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A group's file tells with one read that none of many log files has a name. It holds
// nothing that their sidecars don't:
//
//	header  member count (4) | block count (4) | members | checksum (4)
//	member  the log file's salt (8) | its sidecar's seed (4)
//	block   a Bloom filter of the keys that hash to it | checksum (4)
//
// With these sizes, about one name in ten thousand that is absent seems to be there.
const (
	groupHeaderBytes = 8
	memberBytes      = 12
	filterBytes      = 512
	keysPerFilter    = 160
	bitsPerKey       = 10

	// anyChange is in the filter if any change is, for searches by prefix.
	anyChange = math.MaxUint32
)

// A Member is a log file with just the records that one sidecar lists.
type Member struct {
	Salt uint64
	Seed uint32
}

// A GroupBuilder collects the names in some files. The zero GroupBuilder is ready to use.
type GroupBuilder struct {
	members []Member
	keys    map[uint32]struct{}
	reader  SidecarReader
}

// Keys counts the distinct names so far.
func (b *GroupBuilder) Keys() int { return len(b.keys) }

// Add makes a member of the file that has the given sidecar, unless that is damaged.
func (b *GroupBuilder) Add(sidecar io.ReaderAt, size int64, salt uint64) error {
	sum, err := b.reader.Summary(sidecar, size, salt)
	if err != nil || len(sum.Spans) == 0 {
		return err
	}
	if b.keys == nil {
		b.keys = make(map[uint32]struct{})
	}
	for _, s := range sum.Spans {
		if err := b.addNames(s.names(sidecar)); err != nil {
			return err
		}
	}
	b.members = append(b.members, Member{salt, sum.Spans[0].Seed})
	return nil
}

func (b *GroupBuilder) addNames(names table) error {
	names.buf = b.reader.block
	var last uint32
	for i := range names.rows {
		row, err := names.row(i)
		if err != nil {
			return err
		}
		if key := uint32(le.Uint64(row) >> 32); i == 0 || key != last {
			b.keys[key], last = struct{}{}, key
		}
	}
	if last >= changeKeys { // The rows are sorted.
		b.keys[anyChange] = struct{}{}
	}
	b.reader.block = names.buf
	return nil
}

// Encode returns the file of a group with the given salt.
func (b *GroupBuilder) Encode(salt uint64) []byte {
	filters := make([][filterBytes]byte, len(b.keys)/keysPerFilter+1)
	for key := range b.keys {
		block, bits := placeOf(key, len(filters))
		for bit := range bits {
			filters[block][bit/8] |= 1 << (bit % 8)
		}
	}
	out := le.AppendUint32(le.AppendUint32(nil, uint32(len(b.members))), uint32(len(filters)))
	for _, m := range b.members {
		out = le.AppendUint32(le.AppendUint64(out, m.Salt), m.Seed)
	}
	out = Seal(out, 0, seedAt(salt, 0))
	for i := range filters {
		start := len(out)
		out = Seal(append(out, filters[i][:]...), start, seedAt(salt, int64(start)))
	}
	return out
}

// placeOf returns which of so many blocks has a key, and the key's bits in it.
func placeOf(key uint32, blocks int) (int, iter.Seq[uint64]) {
	var b [4]byte
	hash := xxhash.Sum64(le.AppendUint32(b[:0], key))
	return int((hash >> 32) * uint64(blocks) >> 32), func(yield func(uint64) bool) {
		first, step := hash, hash>>16|1
		for i := range uint64(bitsPerKey) {
			if !yield((first + i*step) % (8 * filterBytes)) {
				return
			}
		}
	}
}

// A Group is the layout of a group's file.
type Group struct {
	salt   uint64
	start  int64
	blocks int
}

// ReadGroup reads the header of a group's file of the given size.
func ReadGroup(r io.ReaderAt, size int64, salt uint64) (Group, []Member, error) {
	var counts [groupHeaderBytes]byte
	if err := readFull(r, counts[:], 0); err != nil {
		return Group{}, nil, err
	}
	g := Group{salt, groupHeaderBytes + memberBytes*int64(le.Uint32(counts[:])) + sumBytes, int(le.Uint32(counts[4:]))}
	if g.blocks == 0 || g.blockAt(g.blocks) != size {
		return Group{}, nil, ErrDamaged
	}
	header, err := g.read(r, 0, g.start)
	if err != nil {
		return Group{}, nil, err
	}
	var members []Member
	for row := header[groupHeaderBytes:]; len(row) > 0; row = row[memberBytes:] {
		members = append(members, Member{le.Uint64(row), le.Uint32(row[8:])})
	}
	return g, members, nil
}

func (g Group) blockAt(block int) int64 { return g.start + int64(block)*(filterBytes+sumBytes) }

func (g Group) read(r io.ReaderAt, from, to int64) ([]byte, error) {
	sealed := make([]byte, to-from)
	if err := readFull(r, sealed, from); err != nil {
		return nil, err
	}
	b, ok := Unseal(sealed, seedAt(g.salt, from))
	if !ok {
		return nil, ErrDamaged
	}
	return b, nil
}

// Lacks reports whether it is certain that no member has a record that matches f.
func (g Group) Lacks(r io.ReaderAt, f record.Filter) (bool, error) {
	if f.Class == record.All || f.Class == record.Streams || f.Class == record.StatePrefix {
		return false, nil
	}
	key, last := keysOf(f)
	if key != last {
		key = anyChange
	}
	block, bits := placeOf(key, g.blocks)
	filter, err := g.read(r, g.blockAt(block), g.blockAt(block+1))
	if err != nil {
		return false, err
	}
	for bit := range bits {
		if filter[bit/8]&(1<<(bit%8)) == 0 {
			return true, nil
		}
	}
	return false, nil
}

// CheckGroup verifies every byte of a group's file.
func CheckGroup(r io.ReaderAt, size int64, salt uint64) error {
	g, _, err := ReadGroup(r, size, salt)
	for block := 0; err == nil && block < g.blocks; block++ {
		_, err = g.read(r, g.blockAt(block), g.blockAt(block+1))
	}
	return err
}
