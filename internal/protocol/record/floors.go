package record

import (
	"slices"
	"strings"
)

// A Floor is where one namespace's retained events begin in a shard.
type Floor struct {
	Prefix string
	Offset Offset
}

// Floors has a shard's floor for each namespace, in order of prefix. The first has the empty prefix,
// and also applies to the records that are not events. A Floors is never modified.
type Floors []Floor

// Index returns the place of a stream's namespace, which is the one with the longest prefix of its name.
func (f Floors) Index(stream []byte) int {
	return LongestPrefix(stream, len(f), func(i int) string { return f[i].Prefix })
}

// LongestPrefix returns the place of the longest of count prefixes that a name starts with. They are in order, and the first is empty.
func LongestPrefix[Name string | []byte](name Name, count int, prefix func(int) string) int {
	for count > 1 {
		// Any prefix of the name is also one of the last entry that sorts no later than it.
		low, high := 1, count
		for low < high {
			if middle := (low + high) / 2; prefix(middle) <= string(name) {
				low = middle + 1
			} else {
				high = middle
			}
		}
		last, shared := prefix(low-1), 0
		for shared < len(last) && last[shared] == name[shared] {
			shared++
		}
		if shared == len(last) {
			return low - 1
		}
		count, name = low-1, name[:shared]
	}
	return 0
}

// Of returns a stream's floor.
func (f Floors) Of(stream []byte) Offset {
	if len(f) == 0 {
		return 0
	}
	return f[f.Index(stream)].Offset
}

// Reach reports whether no stream has a lower floor in f than in other.
func (f Floors) Reach(other Floors) bool {
	isLower := func(at Floor) bool { return f.Of([]byte(at.Prefix)) < other.Of([]byte(at.Prefix)) }
	return !slices.ContainsFunc(f, isLower) && !slices.ContainsFunc(other, isLower)
}

// Under returns the lowest and the highest floor that a stream with a prefix can have.
func (f Floors) Under(prefix string) (lowest, highest Offset) {
	lowest = f.Of([]byte(prefix))
	highest = lowest
	for _, floor := range f {
		if strings.HasPrefix(floor.Prefix, prefix) {
			lowest, highest = min(lowest, floor.Offset), max(highest, floor.Offset)
		}
	}
	return lowest, highest
}
