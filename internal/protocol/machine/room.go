package machine

import (
	"slices"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
)

// A Charge is what one entry of a machine takes of a Room. The zero Charge is for no entry.
type Charge struct {
	Tenant access.Tenant
	Bytes  int
}

// Payer returns the tenant that is charged when one entry replaces another. A replacement
// that is no larger is never refused, so it must not move the charge: two tenants could
// otherwise fill the shard, one adding entries and the other taking them over.
func Payer(from, to Charge) access.Tenant {
	if to.Bytes <= from.Bytes {
		return from.Tenant
	}
	return to.Tenant
}

// Exchange notes in an account that one entry has replaced another.
func Exchange(used *fairshare.Account, from, to Charge) {
	used.Add(from.Tenant, -from.Bytes)
	used.Add(to.Tenant, to.Bytes)
}

// A Room keeps the state of one or more machines within a limit, which package fairshare
// divides among tenants. It counts the writer's uncommitted records too: judging by the
// committed state alone would admit any number of writes that arrive together.
type Room struct {
	limit   int
	sharers []func() *fairshare.Account
	// projected is nil until the epoch's first proposal.
	projected *fairshare.Account
	// Yielding, if set, returns the part of the room whose entries give way to others, or nil.
	// Their machine must remove them while the room is Overdrawn.
	Yielding func() *fairshare.Account
	// debtors have been given room that such entries still take. Tenant 0 stands for the whole room.
	debtors []access.Tenant
}

// NewRoom returns a room of so many bytes.
func NewRoom(limit int) *Room { return &Room{limit: limit} }

// Share adds a machine to the room. used returns what its committed state takes.
func (r *Room) Share(used func() *fairshare.Account) { r.sharers = append(r.sharers, used) }

// Projected returns what will be used once every proposal is committed. The caller must not change it.
func (r *Room) Projected() *fairshare.Account {
	if r.projected == nil {
		r.projected = new(fairshare.Account)
		for _, used := range r.sharers {
			r.projected.Merge(used())
		}
	}
	return r.projected
}

// Fits reports whether there is room for a new entry.
func (r *Room) Fits(c Charge) bool {
	return r.Projected().Fits(c.Tenant, c.Bytes, r.limit) || r.fitsOnceYielded(c, r.limit)
}

func (r *Room) fitsOnceYielded(c Charge, limit int) bool {
	if r.Yielding == nil {
		return false
	}
	yielding := r.Yielding()
	return yielding != nil && r.Projected().FitsWithout(yielding, c.Tenant, c.Bytes, limit)
}

// Overdrawn reports whether the room is beyond its limit, or a tenant beyond its share, until more entries give way.
// Others' yielding entries don't narrow a tenant's share, so it pays for that only with its own.
func (r *Room) Overdrawn() bool {
	r.debtors = slices.DeleteFunc(r.debtors, func(tenant access.Tenant) bool {
		limit := r.limit
		if yielding := r.Yielding(); tenant != 0 && yielding != nil {
			limit += yielding.Total() - yielding.Of(tenant)
		}
		return r.Projected().Fits(tenant, 0, limit)
	})
	return len(r.debtors) > 0
}

// Claims reports whether a tenant's entry would pay for what Overdrawn has last found.
func (r *Room) Claims(tenant access.Tenant) bool {
	return slices.Contains(r.debtors, 0) || slices.Contains(r.debtors, tenant)
}

// Forgive says that no entry is left to give way.
func (r *Room) Forgive() { r.debtors = nil }

// Reserve makes room for an entry to be replaced, and reports whether there was any.
// A change that doesn't make the entry larger always has room.
func (r *Room) Reserve(from, to Charge) bool { return r.ReserveWithin(from, to, r.limit) }

// ReserveWithin is Reserve under another limit.
func (r *Room) ReserveWithin(from, to Charge, limit int) bool {
	used := r.Projected()
	used.Add(from.Tenant, -from.Bytes)
	fits := to.Bytes <= from.Bytes || used.Fits(to.Tenant, to.Bytes, limit)
	if !fits && r.fitsOnceYielded(to, limit) {
		fits = true
		for _, debtor := range []access.Tenant{0, to.Tenant} {
			if !slices.Contains(r.debtors, debtor) {
				r.debtors = append(r.debtors, debtor)
			}
		}
	}
	if !fits {
		to = from
	}
	used.Add(to.Tenant, to.Bytes)
	return fits
}

// Limit returns the room's size.
func (r *Room) Limit() int { return r.limit }

// Release frees the room of an entry as its removal is applied. It is for a machine that reserves nothing when it proposes one.
func (r *Room) Release(c Charge) {
	if r.projected != nil {
		r.projected.Add(c.Tenant, -c.Bytes)
	}
}

// ForgetProposals gives back what was reserved for records that were not committed.
func (r *Room) ForgetProposals() { r.projected = nil }
