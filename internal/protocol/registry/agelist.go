package registry

import (
	"cmp"
	"slices"
)

// An ageList has a table's registrations in order of incarnation. Every replica keeps it up,
// because a new writer that sorted those of a full shard would be silent for too long.
type ageList struct {
	// slots is sorted. One whose registration has ended stays, empty, until half are.
	slots []ageSlot
	live  int
}

type ageSlot struct {
	incarnation uint64
	reg         *Registration
}

func (l *ageList) search(incarnation uint64) (int, bool) {
	return slices.BinarySearchFunc(l.slots, incarnation, func(s ageSlot, want uint64) int { return cmp.Compare(s.incarnation, want) })
}

// add takes a registration whose incarnation is not live. That is cheap if it is the
// newest, or has only just been removed.
func (l *ageList) add(reg *Registration) {
	i, found := l.search(reg.Incarnation)
	if !found {
		l.slots = slices.Insert(l.slots, i, ageSlot{incarnation: reg.Incarnation})
	}
	l.slots[i].reg = reg
	l.live++
}

func (l *ageList) remove(incarnation uint64) {
	i, found := l.search(incarnation)
	if !found {
		return
	}
	l.slots[i].reg = nil
	l.live--
	if l.live < len(l.slots)/2 {
		l.slots = slices.DeleteFunc(l.slots, func(s ageSlot) bool { return s.reg == nil })
	}
}

// all visits the registrations, oldest first.
func (l *ageList) all(yield func(*Registration) bool) {
	for _, s := range l.slots {
		if s.reg != nil && !yield(s.reg) {
			return
		}
	}
}
