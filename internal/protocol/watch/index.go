package watch

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// An index has a hub's live subscriptions by filter, so that a record wakes only those it matches.
type index struct {
	// next is the first record that it has not been given.
	next                               record.Offset
	streams, services, prefixes, whole audiences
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
	return &index{streams: audiences{}, services: audiences{}, prefixes: audiences{}, whole: audiences{}}
}

// placeOf returns where the audiences of a filter are kept.
func (x *index) placeOf(f record.Filter) (audiences, string) {
	switch f.Class {
	case record.All:
		return x.whole, ""
	case record.Prefix:
		return x.prefixes, f.Name
	case record.Service:
		return x.services, f.Name
	}
	return x.streams, f.Name
}

// audienceOf returns the audience for a subscription, which it makes if need be.
func (x *index) audienceOf(s *Subscription) *audience {
	byName, name := x.placeOf(s.filter)
	for _, a := range byName[name] {
		if a.payer == s.payer {
			return a
		}
	}
	a := &audience{index: x, filter: s.filter, payer: s.payer}
	byName[name] = append(byName[name], a)
	x.size++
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
