package api

import (
	"cmp"
	"slices"
)

// A Standing is what decides whether an instance is offered to callers. Its fields are those of an Instance.
type Standing struct {
	Draining, Unheard, Lock bool
	HeardAmong              uint32
	MarkedAt                uint64
}

// Standing returns what Offered needs to know of the instance.
func (in *Instance) Standing() Standing {
	return Standing{Draining: in.Draining, Unheard: in.Unheard, Lock: in.Lock, HeardAmong: in.HeardAmong, MarkedAt: in.MarkedAt}
}

// Serving reports whether the instance is heard and takes new work.
func (s Standing) Serving() bool { return !s.Unheard && !s.Draining }

// Offered returns the instances of one service that callers should be given, in their order. Look-ups,
// views, DNS, Prometheus and the resolver all list exactly these. If none is unheard, it returns its argument.
//
// It leaves out the unheard, unless over half of the service is. The fault is then more likely in the
// way to the registry, and the few that are heard could not carry the load, so the list is refilled:
//
//	Let size be the most instances that the service had when any of its unheard was last heard, but no
//	more than it has now. Offer the heard, and the size - 2*heard most recently marked of the others.
//
// Going by that size, and not by all that are listed, keeps the dead of a crash loop or of a deploy from
// adding up to a majority. Draining instances don't count, and an unheard lock is never offered.
func Offered[T any](service []T, standing func(T) Standing) []T {
	var heard, size int
	var spares []uint64 // When each instance that may refill the list was marked.
	anyUnheard := false
	for _, in := range service {
		s := standing(in)
		anyUnheard = anyUnheard || s.Unheard
		if s.Serving() {
			heard++
		} else if s.isSpare() {
			size, spares = max(size, int(s.HeardAmong), 1), append(spares, s.MarkedAt)
		}
	}
	if !anyUnheard {
		return service
	}
	refill := max(min(size, heard+len(spares))-2*heard, 0)
	slices.SortFunc(spares, func(a, b uint64) int { return cmp.Compare(b, a) })
	return slices.DeleteFunc(slices.Clone(service), func(in T) bool {
		s := standing(in)
		return s.Unheard && (refill == 0 || !s.isSpare() || s.MarkedAt < spares[refill-1])
	})
}

func (s Standing) isSpare() bool { return s.Unheard && !s.Draining && !s.Lock }
