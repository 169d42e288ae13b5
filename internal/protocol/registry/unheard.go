package registry

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A lease that has lapsed but may not expire yet, because it is held or lingers, is marked unheard
// by an Updated record. A renewal has the mark removed by another. Either record is called a flip.
//
//	No renewal is acknowledged while a mark is committed or on its way.
//
// So a mark proves what an expiry proves, that a whole TTL has passed, and anybody may take the name.

// flipUnitBytes is how much of a record counts as one more flip against the node's pace.
const flipUnitBytes = 1 << 10

// A Flip is the record that marks a lease of a service as unheard, or revives it.
type Flip struct {
	Service string
	Unheard bool
	Change
}

// Cost is what the flip counts for against a pace. It is 1 unless the instance has much metadata.
func (f Flip) Cost() int { return 1 + len(f.Data)/flipUnitBytes }

// NextFlip proposes the most urgent of the flips that the last Sweep found due, and must be called
// in the same turn. The caller must append it at offset. Those that it leaves are found again.
func (l *Leases) NextFlip(offset record.Offset) (_ Flip, ok bool) {
	for {
		incarnation, ok := l.due.pop()
		if !ok {
			return Flip{}, false
		}
		// A lease has at most one flip on its way. With a mark and a revival both pending,
		// a renewal would be acknowledged, and a failover might then keep only the mark.
		t := l.find(incarnation)
		if t == nil {
			continue
		}
		if reg := l.current(t.Key); Check(reg, incarnation) == api.Code_OK && reg.Unheard == t.Unheard {
			return l.flip(t, *reg, offset), true
		}
	}
}

func (l *Leases) flip(t *lease, reg Registration, offset record.Offset) Flip {
	reg.Unheard, reg.HeardAmong, reg.MarkedAt = !reg.Unheard, 0, 0
	if reg.Unheard {
		reg.HeardAmong, reg.MarkedAt, t.returned = l.heardAmong(t), uint64(offset), false
		t.markedEarlier = false
	}
	var in api.Instance
	_ = in.UnmarshalVT(reg.Data) // The table has parsed it.
	reg.stamp(&in)
	reg.Data, _ = in.MarshalVT() // It can't fail.
	l.proposed[reg.Key] = proposal{offset, &reg}
	return Flip{Service: reg.Service, Unheard: reg.Unheard, Change: Change{Kind: record.Updated, Data: reg.Data}}
}

// stamp sets the fields of an instance that only the cluster changes once it is registered.
func (r *Registration) stamp(in *api.Instance) {
	in.Unheard, in.Lock, in.HeardAmong, in.MarkedAt, in.LingerMs = r.Unheard, r.Lock, r.HeardAmong, r.MarkedAt, nil
	in.Registrant = uint64(r.registrant)
	if r.statesLinger {
		in.LingerMs = new(uint32(r.linger / time.Millisecond))
	}
}

// AwaitsRevival reports whether a renewal of the incarnation must wait for a mark to be removed.
func (l *Leases) AwaitsRevival(key Key, incarnation uint64) bool {
	reg := l.current(key)
	if Check(reg, incarnation) != api.Code_OK {
		return false
	}
	committed := l.table.Get(key)
	return Check(committed, incarnation) == api.Code_OK && (committed.Unheard || reg.Unheard)
}
