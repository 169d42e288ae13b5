package cursors

import (
	"slices"
	"sort"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// The values are also listed in order of key, in chunks that are copied on write. So a snapshot is a pointer
// into each chunk, any number of watchers share those, and a piece is encoded only when it is sent.

const (
	// A chunk is split once it has more values or bytes than this.
	chunkValues, chunkBytes = 128, 16 << 10
	// valueOverhead is about what a value's encoding has beside its key and its data.
	valueOverhead = 16
)

type listed struct {
	name     string
	data     []byte
	revision uint64
}

func (v listed) bytes() int { return len(v.name) + len(v.data) + valueOverhead }

func bytesOf(values []listed) (bytes int) {
	for _, v := range values {
		bytes += v.bytes()
	}
	return bytes
}

// A chunk is never empty.
type chunk struct {
	values []listed
	bytes  int
	// shared is set once a snapshot points to values.
	shared bool
}

// search returns the first of the values that is not before a name.
func (c *chunk) search(name string) (i int, found bool) {
	return slices.BinarySearchFunc(c.values, name, func(v listed, name string) int { return strings.Compare(v.name, name) })
}

// A listing has the chunks in order.
type listing []chunk

// search returns the chunk that has a name, or would.
func (l listing) search(name string) int {
	return max(sort.Search(len(l), func(i int) bool { return l[i].values[0].name > name })-1, 0)
}

// set lists a value, or takes it out if it doesn't exist.
func (l *listing) set(name string, value cursor) {
	v := listed{name, value.data, value.revision}
	if len(*l) == 0 {
		if value.exists() {
			*l = listing{{values: []listed{v}, bytes: v.bytes()}}
		}
		return
	}
	at := l.search(name)
	c := &(*l)[at]
	i, found := c.search(name)
	if c.shared {
		c.values, c.shared = slices.Clone(c.values), false
	}
	if found {
		c.bytes -= c.values[i].bytes()
		c.values = slices.Delete(c.values, i, i+1)
	}
	if value.exists() {
		c.values, c.bytes = slices.Insert(c.values, i, v), c.bytes+v.bytes()
	}
	switch n := len(c.values); {
	case n == 0:
		*l = slices.Delete(*l, at, at+1)
	case n > chunkValues || n > 1 && c.bytes > chunkBytes:
		first, second := slices.Clone(c.values[:n/2]), slices.Clone(c.values[n/2:])
		*l = slices.Replace(*l, at, at+1, chunk{values: first, bytes: bytesOf(first)}, chunk{values: second, bytes: bytesOf(second)})
	case n < cap(c.values)/4:
		c.values = slices.Clone(c.values)
	}
}

// List returns the values under a prefix. Each piece is an encoded api.Values.
// isUnsure is called as they are encoded, and must then answer as it would now.
func (m *Machine) List(prefix string, isUnsure func(revision uint64) bool) watch.Snapshot {
	var pieces [][]listed
	var bytes int
	for at := m.listing.search(prefix); at < len(m.listing); at++ {
		c := &m.listing[at]
		first, _ := c.search(prefix)
		rest := c.values[first:]
		piece := rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(rest[i].name, prefix) })]
		if len(piece) == len(c.values) {
			bytes += c.bytes
		} else {
			bytes += bytesOf(piece)
		}
		if len(piece) > 0 {
			pieces, c.shared = append(pieces, piece), true
		}
		if len(piece) < len(rest) {
			break
		}
	}
	return watch.Snapshot{Pieces: len(pieces), Bytes: bytes, Encode: func(i int) []byte { return encode(pieces[i], isUnsure) }}
}

func encode(values []listed, isUnsure func(revision uint64) bool) []byte {
	list, room := api.Values{Values: make([]*api.Value, len(values))}, make([]api.Value, len(values))
	for i, v := range values {
		value := &room[i]
		value.Key, value.Value, value.Revision, value.Unsure = v.name, v.data, v.revision, isUnsure(v.revision)
		list.Values[i] = value
	}
	encoded, _ := list.MarshalVT() // It can't fail.
	return encoded
}

// Snapshot implements machine.Watchable, for a prefix. A node's watchers get List, which copies nothing.
func (m *Machine) Snapshot(f record.Filter) [][]byte { return watch.Whole(m.List(f.Name, m.IsUnsure)) }
