package registry

import "github.com/harborline/tideline/internal/prefetch"

// This file asks for the memory that renewals, their answers and sweeps are about to need. It changes nothing. See package prefetch.

// PrefetchLease asks for what it takes to renew an incarnation. For 0 it asks only for what Leases.Held needs.
func (m *Machine) PrefetchLease(q *prefetch.Queue, incarnation uint64) {
	prefetch.Visit(q, m, func(m *Machine, q *prefetch.Queue, incarnation uint64) {
		prefetch.Visit(q, m.Leases, (*Leases).prefetchIndex, incarnation)
	}, incarnation)
}

func (l *Leases) prefetchIndex(q *prefetch.Queue, incarnation uint64) {
	if incarnation != 0 {
		prefetch.Value(l.table)
		prefetch.Behind(l.proposed)
		l.index.Prefetch(incarnation)
		prefetch.Later(q, l, (*Leases).prefetchPlace, incarnation)
	}
}

func (l *Leases) prefetchPlace(q *prefetch.Queue, incarnation uint64) {
	if i := l.index.Get(incarnation); i != nil {
		prefetch.Visit(q, &l.leases[*i], func(t **lease, q *prefetch.Queue, _ uint64) {
			prefetch.Visit(q, *t, (*lease).prefetchRegistration, 0)
		}, 0)
	}
}

func (t *lease) prefetchRegistration(q *prefetch.Queue, _ uint64) {
	prefetch.Value(t.service)
	prefetch.Visit(q, t.Registration, func(r *Registration, _ *prefetch.Queue, _ uint64) {
		prefetch.String(r.Service)
		prefetch.String(r.Instance)
	}, 0)
}

// leasesAhead is how far a walk over all leases asks ahead.
const leasesAhead = 32

// prefetchFirst begins such a walk. Most shards have so few leases that their first would take half of its time.
func (l *Leases) prefetchFirst() {
	prefetch.Slice(l.leases)
	for _, t := range l.leases[:min(len(l.leases), leasesAhead)] {
		prefetch.Value(t)
	}
}

// prefetchAhead is for a walk that is at i.
func (l *Leases) prefetchAhead(i int) {
	if i+leasesAhead < len(l.leases) {
		prefetch.Value(l.leases[i+leasesAhead])
	}
}
