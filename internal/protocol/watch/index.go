package watch

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// An index has a hub's live subscriptions by filter, so that a record wakes only those it matches.
type index struct {
	// next is the first record that it has not been given.
	next record.Offset
	// byClass has the audiences of each class of filter. A class that has never had one has a nil map.
	byClass [record.StatePrefix + 1]audiences
	// prefixLengths has the length of every prefix that has had an audience, in order. A record
	// is looked up under only those of its name's prefixes.
	prefixLengths []int
	// size counts its audiences.
	size int
}

// audiences has, for each name, one for each payer.
type audiences map[string][]*audience

// An audience is one payer's live subscriptions with one filter.
type audience struct {
	list
	index  *index
	filter record.Filter
	payer  *payer
	// Once it is dropped from its index, missed is the first record that some of it were not offered.
	dropped bool
	missed  record.Offset
}

func newIndex() *index {
	return new(index)
}

// placeOf returns where the audiences of a filter are kept.
func (x *index) placeOf(f record.Filter) (audiences, string) {
	if x.byClass[f.Class] == nil {
		x.byClass[f.Class] = audiences{}
	}
	if f.Class == record.All {
		return x.byClass[f.Class], ""
	}
	return x.byClass[f.Class], f.Name
}

// audienceOf returns the audience for a subscription, which it makes if need be.
func (x *index) audienceOf(s *Subscription) *audience {
	byName, name := x.placeOf(s.filter)
	for _, a := range byName[name] {
		if a.payer == s.payer && a.filter.Machine == s.filter.Machine {
			return a
		}
	}
	a := &audience{index: x, filter: s.filter, payer: s.payer}
	byName[name] = append(byName[name], a)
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
	byName, name := a.index.placeOf(a.filter)
	byName[name] = slices.DeleteFunc(byName[name], func(other *audience) bool { return other == a })
	if len(byName[name]) == 0 {
		delete(byName, name)
	}
}
