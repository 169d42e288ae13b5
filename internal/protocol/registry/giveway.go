package registry

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A lease that is held on a guess is most likely dead, so it must not cost anybody a write:
//
//	A write that fits without the held leases is taken. Those that were marked first then expire
//	while the shard is over its limit, and the writing tenant's own while that is over its share.
//
// Only marked leases give way, so none ends before a whole TTL has passed.

// heldLeases has the leases that may give way. It is made when room is short, and lasts until the next sweep.
type heldLeases struct {
	// queue has them in the order of their marks, and room is what those take.
	queue []*Registration
	room  fairshare.Account
}

// mayGiveWay reports whether only a guess keeps a lease, whatever is on its way.
func (l *Leases) mayGiveWay(t *lease) bool {
	if t == nil || !t.Unheard || t.statesLinger || t.returned {
		return false
	}
	reg := l.current(t.Key)
	return Check(reg, t.Incarnation) == api.Code_OK && reg.Unheard
}

func (l *Leases) listHeld() *heldLeases {
	if l.yielding != nil {
		return l.yielding
	}
	held := new(heldLeases)
	for _, t := range l.leases {
		if l.mayGiveWay(t) {
			reg := l.current(t.Key)
			held.queue = append(held.queue, reg)
			machine.Exchange(&held.room, machine.Charge{}, reg.charge())
		}
	}
	slices.SortFunc(held.queue, func(a, b *Registration) int {
		return cmp.Or(cmp.Compare(a.MarkedAt, b.MarkedAt), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	l.yielding = held
	return held
}

// heldRoom returns what the leases that may give way take, or nil if this node is not the writer.
func (m *Machine) heldRoom() *fairshare.Account {
	if m.Leases == nil {
		return nil
	}
	return &m.Leases.listHeld().room
}

// GiveWay returns the expiries that pay for the room which writes have taken from held leases.
// The caller must append them at offset and the offsets after it.
func (l *Leases) GiveWay(offset record.Offset) (expiries []Expiry) {
	for len(expiries) < expiriesPerSweep && l.room.Overdrawn() {
		held := l.listHeld()
		i := slices.IndexFunc(held.queue, func(reg *Registration) bool { return l.room.Claims(reg.charge().Tenant) })
		if i < 0 {
			l.room.Forgive() // The rest have been renewed meanwhile.
			break
		}
		reg := held.queue[i]
		copy(held.queue[1:], held.queue[:i])
		held.queue = held.queue[1:]
		machine.Exchange(&held.room, reg.charge(), machine.Charge{})
		if l.mayGiveWay(l.find(reg.Incarnation)) {
			expiries = append(expiries, Expiry{reg.Service, l.end(record.Expired, l.current(reg.Key), offset)})
			offset++
		}
	}
	return expiries
}
