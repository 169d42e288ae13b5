// Package pack has the two file formats of long history. Nothing in the server uses them yet:
// journal/packs.md says how it will.
//
// A shard's committed records are divided into cuts, of about 16 MiB each. A Cut is written as two files:
//
//   - A Pack has its records, sorted by name, so that one stream's lie together.
//   - A Table has one Extent for each name: where that name's records begin and end in the cut.
//
// A shard's tables together are its Directory. It finds a stream's last event, or the packs
// that have its events, in a few reads however long the history is, since tables are merged
// as they age. It outlives the packs, so a stream's version outlives its events.
//
// Both are immutable sorted files (write.go) of checksummed blocks (block.go), read through an
// io.ReaderAt with as few calls as possible, so that the source may be a bucket. Damage
// gives ErrDamaged and never a wrong answer. The package opens no files and starts no goroutines.
package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A stored name begins with a byte for its class, since a stream and a service may have the same name.
const (
	classEvents = iota
	classChanges
	// classOthers is the records that no filter picks, such as saved cursors and refusals.
	classOthers
)

func classOf(r record.Record) byte {
	switch kind := r.Kind(); {
	case kind == record.Event:
		return classEvents
	case kind.IsChange():
		return classChanges
	}
	return classOthers
}

// storedName returns the name, or for a Prefix the start of the names, that a filter other than All picks.
func storedName(f record.Filter) []byte {
	if f.Class == record.Stream {
		return append([]byte{classEvents}, f.Name...)
	}
	return append([]byte{classChanges}, f.Name...)
}

// Contents says what a pack holds. Homes that pack the same records agree on it, however they compress them.
type Contents struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	// Cut numbers the shard's cuts, from 0.
	Cut uint64 `cbor:"2,keyasint"`
	// Stretches are the committed offsets that the cut covers, in order, with their epochs. An
	// accepted loss leaves a gap. A pack may have only some of their records, such as one namespace's.
	Stretches []record.Stretch `cbor:"3,keyasint"`
	// Records and Bytes count what it has.
	Records int `cbor:"4,keyasint"`
	Bytes   int `cbor:"5,keyasint"`
	// Digest is an XXH64 of each record's epoch, offset, size and bytes, in order of offset.
	// It finds accidents, and is no defence against forgery.
	Digest uint64 `cbor:"6,keyasint"`
}

// Range returns the offsets from the first stretch's start to the last one's end.
func (c Contents) Range() record.Range {
	return record.Range{From: c.Stretches[0].Range.From, To: c.Stretches[len(c.Stretches)-1].Range.To}
}

// stretchAt returns the stretch that has an offset.
func (c Contents) stretchAt(offset record.Offset) (record.Stretch, bool) {
	i, _ := slices.BinarySearchFunc(c.Stretches, offset, func(s record.Stretch, offset record.Offset) int {
		if s.Range.To <= offset {
			return -1
		}
		return 1
	})
	if i == len(c.Stretches) || c.Stretches[i].Range.From > offset {
		return record.Stretch{}, false
	}
	return c.Stretches[i], true
}

func checkStretches(stretches []record.Stretch) error {
	if len(stretches) == 0 {
		return errors.New("it covers no offsets")
	}
	for i, s := range stretches {
		if s.Range.From >= s.Range.To || i > 0 && (s.Range.From < stretches[i-1].Range.To || s.Epoch < stretches[i-1].Epoch) {
			return fmt.Errorf("its stretch %v is empty or out of order", s)
		}
	}
	return nil
}

func digest(entries []record.Entry) uint64 {
	h := xxhash.New()
	var head [3 * 8]byte
	for _, e := range entries {
		_, _ = h.Write(le.AppendUint64(le.AppendUint64(le.AppendUint64(head[:0], uint64(e.Epoch)), uint64(e.Offset)), uint64(len(e.Record))))
		_, _ = h.Write(e.Record) // A hash never fails.
	}
	return h.Sum64()
}

// A Cut is some of a shard's committed records, sorted and ready to be written.
type Cut struct {
	Contents
	entries []record.Entry
	// groups is in order of name.
	groups []group
	// next has, for each entry, the index of the next with its name.
	next []int32
}

// A group is the entries with one stored name.
type group struct {
	name        []byte
	first, last int32
	count       int
}

// NewCut sorts entries, which must be in order of offset and within the stretches. It keeps them, and doesn't modify them.
func NewCut(shard record.ShardID, number uint64, stretches []record.Stretch, entries []record.Entry) (*Cut, error) {
	if err := checkStretches(stretches); err != nil {
		return nil, fmt.Errorf("cut %d of shard %d: %w", number, shard, err)
	}
	c := &Cut{entries: entries, next: make([]int32, len(entries))}
	c.Contents = Contents{Shard: shard, Cut: number, Stretches: stretches, Records: len(entries), Digest: digest(entries)}
	// A cut has far fewer names than records, so only the names are sorted.
	byName := map[string]int{}
	var name []byte
	for i, e := range entries {
		if s, ok := c.stretchAt(e.Offset); !ok || s.Epoch != e.Epoch || i > 0 && e.Offset <= entries[i-1].Offset {
			return nil, fmt.Errorf("cut %d of shard %d: offset %d of epoch %d is out of order, or in none of its stretches", number, shard, e.Offset, e.Epoch)
		}
		c.Bytes += len(e.Record)
		name = append(append(name[:0], classOf(e.Record)), e.Record.Name()...)
		if known, ok := byName[string(name)]; ok {
			g := &c.groups[known]
			c.next[g.last], g.last, g.count = int32(i), int32(i), g.count+1
		} else {
			byName[string(name)] = len(c.groups)
			c.groups = append(c.groups, group{bytes.Clone(name), int32(i), int32(i), 1})
		}
	}
	slices.SortFunc(c.groups, func(a, b group) int { return bytes.Compare(a.name, b.name) })
	return c, nil
}

// each calls visit with a group's entries, in order.
func (c *Cut) each(g group, visit func(record.Entry)) {
	for n, i := 0, g.first; n < g.count; n, i = n+1, c.next[i] {
		visit(c.entries[i])
	}
}

// WritePack writes the cut's records. An entry's value is its record without the name and the name's length.
func (c *Cut) WritePack(to io.Writer) error { return c.writePack(to, packLayout) }

func (c *Cut) writePack(to io.Writer, l layout) error {
	w := fileWriter{layout: l, to: to, salt: c.Digest}
	for _, g := range c.groups {
		c.each(g, func(e record.Entry) { w.add(key{g.name, e.Offset}, e.Record[:1], e.Record[1+len(g.name):]) })
	}
	return w.finish(packMagic, &c.Contents)
}

// WriteTable writes the cut's part of the directory. The cut must have all the records of its stretches.
func (c *Cut) WriteTable(to io.Writer) error { return c.writeTable(to, tableLayout) }

func (c *Cut) writeTable(to io.Writer, l layout) error {
	w := fileWriter{layout: l, to: to, salt: c.Digest}
	var value [3 * binary.MaxVarintLen64]byte
	for _, g := range c.groups {
		if g.name[0] == classOthers {
			break
		}
		x := Extent{Range: record.Range{From: c.entries[g.first].Offset, To: c.entries[g.last].Offset + 1}, Records: uint64(g.count)}
		c.each(g, func(e record.Entry) { x.Bytes += uint64(len(e.Record)) })
		w.add(key{g.name, x.To - 1}, x.append(value[:0]), nil)
	}
	return w.finish(tableMagic, &Span{Shard: c.Shard, FirstCut: c.Cut, EndCut: c.Cut + 1, Range: c.Range()})
}
