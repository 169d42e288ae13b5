package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A subset of a service has at most MaxSubset instances, and a node adds none once they have MaxSubsetBytes.
const (
	MaxSubset      = 1000
	MaxSubsetBytes = 2 << 20
)

// RingPoint returns the place of an instance's name, or of a subset's key, on the ring from which subsets are cut.
func RingPoint(name string) uint64 { return xxhash.Sum64String(name) }

// CheckSubsetSize explains what is wrong with the size of a subset.
func CheckSubsetSize(size int) error {
	if size < 1 || size > MaxSubset {
		return fmt.Errorf("the subset's size is %d: use 1 to %d", size, MaxSubset)
	}
	return nil
}

// OnArc returns the instances that an arc picks out of all that qualify. It reorders its argument.
func OnArc[T any](arc *Arc, instances []T, name func(T) string) []T {
	slices.SortFunc(instances, func(a, b T) int {
		return cmp.Or(cmp.Compare(RingPoint(name(a))-arc.Start, RingPoint(name(b))-arc.Start), cmp.Compare(name(a), name(b)))
	})
	return instances[:min(len(instances), int(arc.Size))]
}
