package api

import (
	"iter"
	"math"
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
// It leaves out the unheard, unless over half of the service fell silent together. The fault is then more likely
// in the way to the registry, and the few that are heard could not carry the load, so the list is refilled:
//
//	Let size be the largest HeardAmong of the unheard, but no more instances than the service
//	has now. Offer the heard, and the size - 2*heard most recently marked of the others.
//
// HeardAmong is the size that the service had, if over half of it fell silent with that instance, and otherwise 1.
// So the dead of a crash loop, a deploy or steady churn never add up to a majority.
// Draining instances don't count, and an unheard lock is never offered.
func Offered[T any](service []T, standing func(T) Standing) []T {
	if !slices.ContainsFunc(service, func(in T) bool { return standing(in).Unheard }) {
		return service
	}
	refill := RefillOf(func(yield func(Standing) bool) {
		for i := 0; i < len(service) && yield(standing(service[i])); i++ {
		}
	})
	return slices.DeleteFunc(slices.Clone(service), func(in T) bool { return !refill.Offers(standing(in)) })
}

// A Refill says which unheard instances of a service are Offered. It is the earliest MarkedAt among them.
type Refill uint64

// NoRefill offers no unheard instance.
const NoRefill Refill = math.MaxUint64

// RefillOf returns the Refill of a service, given all its instances.
func RefillOf(service iter.Seq[Standing]) Refill {
	var heard, size int
	var spares []uint64 // When each instance that may refill the list was marked.
	for s := range service {
		if s.Serving() {
			heard++
		} else if s.isSpare() {
			size, spares = max(size, int(s.HeardAmong), 1), append(spares, s.MarkedAt)
		}
	}
	refill := min(size, heard+len(spares)) - 2*heard
	if refill <= 0 {
		return NoRefill
	}
	slices.Sort(spares)
	return Refill(spares[len(spares)-refill])
}

// Offers reports whether callers should be given an instance.
func (r Refill) Offers(s Standing) bool { return !s.Unheard || s.isSpare() && s.MarkedAt >= uint64(r) }

func (s Standing) isSpare() bool { return s.Unheard && !s.Draining && !s.Lock }
