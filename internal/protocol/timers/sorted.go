package timers

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// pageBytes is the size beyond which a page is split. A search reads half of one, and a change moves as much.
const pageBytes = 2 << 10

// A sortedSet has strings in order, packed into pages. An item costs no allocation and no pointer, so a million take
// little more than their bytes, and the collector doesn't visit them. The zero sortedSet is empty.
type sortedSet struct {
	// pages has none that is empty.
	pages []page
	len   int
}

// A page has each of its items after its length as a uvarint. One that a snapshot shares is copied before it is changed.
type page struct {
	data   []byte
	shared bool
	// low is above the items of the pages before, and not above this one's. It is short, so a search finds it in the cache.
	low string
}

// lowBetween returns the shortest string that is above one item, and not above the next.
func lowBetween[Next string | []byte](item []byte, next Next) string {
	n := 0
	for n < len(item) && item[n] == next[n] {
		n++
	}
	return string(next[:n+1])
}

// cut returns the first item of a page's data, and the rest.
func cut(data []byte) (item, rest []byte) {
	length, size := binary.Uvarint(data)
	end := size + int(length)
	return data[size:end], data[end:]
}

// seek returns the page in which an item belongs, and where the first that is not below it begins there. There must be a page.
func (s *sortedSet) seek(item string) (i, at int) {
	i = sort.Search(len(s.pages)-1, func(i int) bool { return s.pages[i+1].low > item })
	data := s.pages[i].data
	for at < len(data) {
		other, rest := cut(data[at:])
		if string(other) >= item {
			break
		}
		at = len(data) - len(rest)
	}
	return i, at
}

// from yields the items that are not below start. They are good until the set is changed, which it must not be meanwhile.
func (s *sortedSet) from(start string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if s.len == 0 {
			return
		}
		i, at := s.seek(start)
		for _, p := range s.pages[i:] {
			for rest := p.data[at:]; len(rest) > 0; {
				var item []byte
				if item, rest = cut(rest); !yield(item) {
					return
				}
			}
			at = 0
		}
	}
}

// add takes an item that the set lacks.
func (s *sortedSet) add(item string) {
	var room [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(room[:0], uint64(len(item)))
	size := len(length) + len(item)
	i, at := s.makeRoom(item, size)
	p := &s.pages[i]
	if p.shared || len(p.data)+size > cap(p.data) {
		p.own(size)
	}
	p.data = p.data[:len(p.data)+size]
	copy(p.data[at+size:], p.data[at:])
	copy(p.data[at:], length)
	copy(p.data[at+len(length):], item)
	s.len++
}

// makeRoom is seek for an item that is about to be added, and takes so many bytes.
func (s *sortedSet) makeRoom(item string, size int) (i, at int) {
	if s.len == 0 {
		s.pages = []page{{}}
		return 0, 0
	}
	i, at = s.seek(item)
	switch used := len(s.pages[i].data); {
	case used+size <= pageBytes:
	case i == len(s.pages)-1 && at == used: // Items that come in order would leave every page half empty.
		last, rest := cut(s.pages[i].data)
		for len(rest) > 0 {
			last, rest = cut(rest)
		}
		s.pages = append(s.pages, page{low: lowBetween(last, item)})
		return i + 1, 0
	case s.split(i):
		return s.seek(item)
	}
	return i, at
}

// own gives a page memory of its own, with room for so many more bytes. It has at least pageBytes,
// since pages that grew by steps left more garbage than this wastes.
func (p *page) own(more int) {
	p.data = append(make([]byte, 0, max(len(p.data)+more, pageBytes)), p.data...)
	p.shared = false
}

// split divides a page near its middle, and reports whether it has. One with a single item stays.
func (s *sortedSet) split(i int) bool {
	data := s.pages[i].data
	last, rest := cut(data)
	if len(rest) == 0 {
		return false
	}
	next, after := cut(rest)
	for len(rest) > len(data)/2 && len(after) > 0 {
		last, rest = next, after
		next, after = cut(rest)
	}
	upper := page{data: rest, low: lowBetween(last, next)}
	upper.own(0)
	s.pages[i].data = data[:len(data)-len(rest)]
	s.pages = slices.Insert(s.pages, i+1, upper)
	return true
}

// remove takes an item that the set has.
func (s *sortedSet) remove(item string) {
	i, at := s.seek(item)
	p := &s.pages[i]
	if p.shared || cap(p.data) > max(pageBytes, 4*len(p.data)) {
		p.own(0)
	}
	found, rest := cut(p.data[at:])
	if string(found) != item {
		panic("a timer is removed that is not pending")
	}
	p.data = append(p.data[:at], rest...)
	s.len--
	switch {
	case len(p.data) == 0:
		s.pages = slices.Delete(s.pages, i, i+1)
	case i+1 < len(s.pages) && len(p.data)+len(s.pages[i+1].data) <= pageBytes/2: // Or each timer that outlasts a crowd would keep a page.
		p.data = append(p.data, s.pages[i+1].data...)
		s.pages = slices.Delete(s.pages, i+1, i+2)
	}
}

// snapshot returns the pages as they are now, for any goroutine.
func (s *sortedSet) snapshot() [][]byte {
	all := make([][]byte, len(s.pages))
	for i := range s.pages {
		all[i] = s.pages[i].data
		s.pages[i].shared = true
	}
	return all
}
