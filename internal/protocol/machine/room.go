package machine

import (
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
func (r *Room) Fits(c Charge) bool { return r.Projected().Fits(c.Tenant, c.Bytes, r.limit) }

// Reserve makes room for an entry to be replaced, and reports whether there was any.
// A change that doesn't make the entry larger always has room.
func (r *Room) Reserve(from, to Charge) bool { return r.ReserveWithin(from, to, r.limit) }

// ReserveWithin is Reserve under another limit.
func (r *Room) ReserveWithin(from, to Charge, limit int) bool {
	used := r.Projected()
	used.Add(from.Tenant, -from.Bytes)
	fits := to.Bytes <= from.Bytes || used.Fits(to.Tenant, to.Bytes, limit)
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
