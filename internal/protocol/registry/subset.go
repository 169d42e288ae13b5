package registry

import (
	"cmp"
	"math"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/harborline/tideline/api"
)

// A ring has a service's registrations in order of api.RingPoint. A subset is an arc of it.
type ring = btreemap.BTreeMap[spot, *Registration]

// A spot is an instance's place on the ring. The name only breaks ties.
type spot struct {
	point    uint64
	instance string
}

func spotOf(instance string) spot { return spot{api.RingPoint(instance), instance} }

func compareSpots(a, b spot) int {
	if a.point != b.point {
		return cmp.Compare(a.point, b.point)
	}
	return cmp.Compare(a.instance, b.instance)
}

func (s *service) needRing() {
	if s.ring != nil {
		return
	}
	const degree = 16
	s.ring = btreemap.New[spot, *Registration](degree, compareSpots)
	for _, c := range s.chunks {
		for _, reg := range c.live {
			s.ring.ReplaceOrInsert(spotOf(reg.Instance), reg)
		}
	}
}

// onArc returns the registrations in a subset of a service, in the order of the ring, and whether it has room for no more.
func (t *Table) onArc(name string, arc *api.Arc) (members []*Registration, full bool) {
	s := t.services[name]
	if s == nil {
		return nil, false
	}
	s.needRing()
	refill, start, bytes := s.offer(), spot{point: arc.Start}, 0
	take := func(_ spot, reg *Registration) bool {
		if !reg.Draining && refill.Offers(reg.Standing) {
			members, bytes = append(members, reg), bytes+len(reg.Data)
			full = len(members) == int(arc.Size) || bytes >= api.MaxSubsetBytes
		}
		return !full
	}
	if s.ring.Ascend(btreemap.GE(start), btreemap.Max[spot]())(take); !full {
		s.ring.Ascend(btreemap.Min[spot](), btreemap.LT(start))(take)
	}
	return members, full
}

// A Subset follows an arc of a service for one watcher. It implements watch.Subset.
type Subset struct {
	machine *Machine
	service string
	arc     *api.Arc
	// members are those of the last snapshot. A change further than reach from the arc's start leaves them as they are.
	members []*Registration
	reach   uint64
}

// Subset returns a subset of a service.
func (m *Machine) Subset(service string, arc *api.Arc) *Subset {
	return &Subset{machine: m, service: service, arc: arc}
}

// Snapshot returns the members as an encoded api.Instances, and whether they differ from the last call's.
func (u *Subset) Snapshot() (encoded []byte, changed bool) {
	t, before := u.machine.Table, u.members
	members, full := t.onArc(u.service, u.arc)
	if u.members, u.reach = members, math.MaxUint64; full && !t.services[u.service].mayRefill() {
		u.reach = api.RingPoint(u.members[len(u.members)-1].Instance) - u.arc.Start
	}
	return encodeInstances(u.members), !slices.Equal(u.members, before)
}

// Touched reports whether the record that was applied last, which is of this service, may have changed the members.
func (u *Subset) Touched() bool {
	last := u.machine.Table.last
	return last.mayRefill || last.point-u.arc.Start <= u.reach
}

// A lastChange is what subsets need to know of a record. While a list may be refilled, any change can alter who is offered.
type lastChange struct {
	point     uint64
	mayRefill bool
}
