// Package pack has the two file formats of long history. Package storage keeps the files.
//
// A Cut is some megabytes of one shard's consecutive records. It is written as two files:
//
//   - A Pack has its records, sorted by name, so that one stream's lie together.
//   - A Table has one Extent for each name: where that name's records begin and end in the cut.
//
// A shard's tables together are its Directory. It finds the offsets that may have a stream's
// events in a few reads however long the history is, since tables are merged as they age.
//
// Both are immutable sorted files (write.go) of checksummed blocks (block.go), read through an
// io.ReaderAt with as few calls as possible, so that the source may be a bucket. Damage
// gives ErrDamaged and never a wrong answer. The package opens no files and starts no goroutines.
package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A stored name begins with a byte for its class, since a stream and a service may have the same name.
const (
	classEvents = iota
	classChanges
	// classOthers is the rest, such as saved cursors and refusals. Of those, tables have only the changes of timers, for a purge to find.
	classOthers
	// classAnyChange is only in tables, as a name by itself. Its extent has all of a cut's changes, for searches by a prefix of services.
	classAnyChange
)

func classOf(r record.Record) byte {
	switch kind := r.Kind(); {
	case r.IsOfStream():
		return classEvents
	case kind.IsChange():
		return classChanges
	}
	return classOthers
}

// scanFor returns the scan that finds all that a filter picks in a range, and perhaps more. oneName says
// that it finds them in order of offset. ok is false for a filter that needs the whole pack.
func scanFor(f record.Filter, within record.Range) (s scan, oneName, ok bool) {
	class := byte(classOthers)
	switch f.Class {
	case record.Stream, record.Streams:
		class = classEvents
	case record.Service, record.Prefix:
		class = classChanges
	case record.State, record.StatePrefix:
	default:
		return scan{}, false, false
	}
	name := append([]byte{class}, f.Name...)
	if f.Class == record.Stream || f.Class == record.Service || f.Class == record.State {
		return ofName(name, within), true, true
	}
	return withPrefix(name), false, true
}

// Contents says what a pack holds.
type Contents struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	// Stretches are the offsets that the cut covers, in order, with their epochs. There may be gaps between them.
	Stretches []record.Stretch `cbor:"3,keyasint"`
	// Records and Bytes count what it has. Any other offset in the stretches is a record.Hole.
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

// A cut is far larger than the processor's cache, so each walk over it asks for the record that is lookAhead steps on.
const lookAhead = 8

// A digester works out Contents.Digest.
type digester struct {
	hash *xxhash.Digest
	head [3 * 8]byte
}

func (d *digester) add(e record.Entry) {
	_, _ = d.hash.Write(le.AppendUint64(le.AppendUint64(le.AppendUint64(d.head[:0], uint64(e.Epoch)), uint64(e.Offset)), uint64(len(e.Record))))
	_, _ = d.hash.Write(e.Record) // A hash never fails.
}

func digest(entries []record.Entry) uint64 {
	d := digester{hash: xxhash.New()}
	for _, e := range entries {
		d.add(e)
	}
	return d.hash.Sum64()
}

// A Cut is some of a shard's records, sorted and ready to be written.
type Cut struct {
	Contents
	entries []record.Entry
	// names has the stored names, in the order in which they first appear.
	names [][]byte
	*Buffers
	rest func()
}

// Buffers is the memory that a Cut works in, which can serve one Cut after another. The zero value is ready to use.
type Buffers struct {
	// nameOf has an index into the Cut's names for each entry, and order has the entries in the order of the pack.
	nameOf     []int32
	order      []placed
	block, out []byte
}

// entriesPerRest is how many entries a Cut works on between calls of its rest.
const entriesPerRest = 256

// A placed entry is an index into a Cut's entries, and one into its names.
type placed struct{ entry, name int32 }

// NewCut sorts entries, which must be in order of offset and within the stretches. It keeps them, and doesn't modify them.
func NewCut(shard record.ShardID, stretches []record.Stretch, entries []record.Entry) (*Cut, error) {
	return NewPacedCut(shard, stretches, entries, new(Buffers), func() {})
}

// NewPacedCut is NewCut for work in the background. It and the Cut's methods call rest between small steps.
func NewPacedCut(shard record.ShardID, stretches []record.Stretch, entries []record.Entry, buffers *Buffers, rest func()) (*Cut, error) {
	if err := checkStretches(stretches); err != nil {
		return nil, fmt.Errorf("a cut of shard %d: %w", shard, err)
	}
	c := &Cut{Contents: Contents{Shard: shard, Stretches: stretches, Records: len(entries)}, entries: entries, Buffers: buffers, rest: rest}
	c.nameOf = slices.Grow(c.nameOf[:0], len(entries))
	d := digester{hash: xxhash.New()}
	byName := map[string]int32{}
	var name []byte
	for i, e := range entries {
		if i%entriesPerRest == 0 {
			rest()
		}
		prefetch.Slice(entries[min(i+lookAhead, len(entries)-1)].Record)
		for len(stretches) > 1 && stretches[0].Range.To <= e.Offset {
			stretches = stretches[1:]
		}
		if s := stretches[0]; e.Offset < s.Range.From || e.Offset >= s.Range.To || s.Epoch != e.Epoch || i > 0 && e.Offset <= entries[i-1].Offset {
			return nil, fmt.Errorf("a cut of shard %d: offset %d of epoch %d is out of order, or in none of its stretches", shard, e.Offset, e.Epoch)
		}
		d.add(e)
		c.Bytes += len(e.Record)
		name = append(append(name[:0], classOf(e.Record)), e.Record.Name()...)
		known, ok := byName[string(name)]
		if !ok {
			known = int32(len(c.names))
			byName[string(name)] = known
			c.names = append(c.names, bytes.Clone(name))
		}
		c.nameOf = append(c.nameOf, known)
	}
	c.Digest = d.hash.Sum64()
	c.sort()
	return c, nil
}

// sort sets c.order. It is a counting sort, since a cut has far fewer names than records.
func (c *Cut) sort() {
	sorted, next := make([]int32, len(c.names)), make([]int32, len(c.names))
	for i := range sorted {
		sorted[i] = int32(i)
	}
	slices.SortFunc(sorted, func(a, b int32) int { return bytes.Compare(c.names[a], c.names[b]) })
	for _, name := range c.nameOf {
		next[name]++
	}
	var start int32
	for _, name := range sorted {
		count := next[name]
		next[name] = start
		start += count
	}
	c.order = slices.Grow(c.order[:0], len(c.nameOf))[:len(c.nameOf)]
	for i, name := range c.nameOf {
		c.order[next[name]] = placed{int32(i), name}
		next[name]++
	}
}

// at returns the pack's i-th entry and its stored name, and asks for the memory of those that follow.
func (c *Cut) at(i int) (name []byte, e record.Entry) {
	last := len(c.order) - 1
	prefetch.Value(&c.entries[c.order[min(i+2*lookAhead, last)].entry])
	prefetch.Slice(c.entries[c.order[min(i+lookAhead, last)].entry].Record)
	return c.names[c.order[i].name], c.entries[c.order[i].entry]
}

// sorted yields the entries with their stored names, in the order of the pack.
func (c *Cut) sorted(yield func([]byte, record.Entry) bool) {
	for i := range c.order {
		if !yield(c.at(i)) {
			return
		}
	}
}

// WritePack writes the cut's records. An entry's value is its record without the name and the name's length.
func (c *Cut) WritePack(to io.Writer) error { return c.writePack(to, packLayout) }

func (c *Cut) writePack(to io.Writer, l layout) error {
	w := fileWriter{layout: l, to: to, salt: c.Digest, block: blockBuilder{bytes: c.block[:0]}, out: c.out[:0]}
	defer func() { c.block, c.out = w.block.bytes, w.out }()
	for name, e := range c.sorted {
		w.add(key{name, e.Offset}, e.Record[:1], e.Record[1+len(name):])
	}
	return w.finish(packMagic, &c.Contents)
}

// Verify is the pack's WriteTable, but fails unless it has just the cut's records, byte for byte.
func (c *Cut) Verify(p *Pack, table io.Writer) error {
	differs := damaged("it differs from the records that were packed")
	if p.Shard != c.Shard || !slices.Equal(p.Stretches, c.Stretches) {
		return differs
	}
	seen := 0
	err := p.writeTable(table, tableLayout, func(stored entry) error {
		if seen == len(c.order) {
			return differs
		}
		name, e := c.at(seen)
		if seen++; seen%entriesPerRest == 0 {
			c.rest()
		}
		rest, ok := bytes.CutPrefix(stored.value, e.Record[:1])
		if !ok || stored.compare(key{name, e.Offset}) != 0 || !bytes.Equal(rest, e.Record[1+len(name):]) {
			return differs
		}
		return nil
	})
	if err == nil && seen < len(c.order) {
		return differs
	}
	return err
}
