package watch

import (
	"slices"

	"github.com/harborline/tideline/internal/hashtable"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An index has a hub's live subscriptions by filter, so that a record wakes only those it matches.
type index struct {
	// next is the first record that it has not been given.
	next record.Offset
	// newest has the last audience that was made for each keyOf. The others follow from it.
	newest hashtable.Table[*audience]
	// prefixLengths has the length of every prefix that has had an audience, in order. A record
	// is looked up under only those of its name's prefixes.
	prefixLengths []int
	// size counts its audiences.
	size int
}

// keyOf returns where the audiences of a class and a name are kept.
func keyOf(class record.Class, name []byte) uint64 {
	if class == record.All {
		return 1
	}
	return hashtable.KeyOf(name) ^ uint64(class)
}

// An audience is one payer's live subscriptions with one filter.
type audience struct {
	list
	index  *index
	filter record.Filter
	payer  *payer
	// older is the next audience with the same key. A dropped one keeps it, since it may be dropped while it is visited.
	older      *audience
	prefetched prefetch.Once
	// Once it is dropped from its index, missed is the first record that some of it were not offered.
	dropped bool
	missed  record.Offset
}

func newIndex() *index {
	return new(index)
}

// isFor reports whether the audience's filter has a class and a name.
func (a *audience) isFor(class record.Class, name []byte) bool {
	return a.filter.Class == class && (class == record.All || a.filter.Name == string(name))
}

// audienceOf returns the audience for a subscription, which it makes if need be.
func (x *index) audienceOf(s *Subscription) *audience {
	name := []byte(s.filter.Name)
	newest, _ := x.newest.Put(keyOf(s.filter.Class, name))
	for a := *newest; a != nil; a = a.older {
		if a.payer == s.payer && a.filter.Machine == s.filter.Machine && a.isFor(s.filter.Class, name) {
			return a
		}
	}
	a := &audience{index: x, filter: s.filter, payer: s.payer, older: *newest}
	*newest = a
	x.size++
	if c := s.filter.Class; c == record.Prefix || c == record.Streams || c == record.StatePrefix {
		if i, found := slices.BinarySearch(x.prefixLengths, len(name)); !found {
			x.prefixLengths = slices.Insert(x.prefixLengths, i, len(name))
		}
	}
	return a
}

// drop takes the audience out of its index, unless it is out already.
func (a *audience) drop(missed record.Offset) {
	if a.dropped {
		return
	}
	a.dropped, a.missed = true, missed
	a.index.size--
	key := keyOf(a.filter.Class, []byte(a.filter.Name))
	newest := a.index.newest.Get(key)
	link := newest
	for *link != a {
		link = &(*link).older
	}
	if *link = a.older; *newest == nil {
		a.index.newest.Delete(key)
		a.index.newest.Shrink()
	}
}
