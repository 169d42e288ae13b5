package record

import "strings"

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
	for i := len(f) - 1; i > 0; i-- {
		if prefix := f[i].Prefix; len(stream) >= len(prefix) && string(stream[:len(prefix)]) == prefix {
			return i
		}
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
