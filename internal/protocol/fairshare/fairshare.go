// Package fairshare divides a limited amount, such as a shard's room for
// registrations, among the tenants that use it. It is for what can't be taken back from
// a tenant: replicated state, and requests that a queue has accepted.
//
// There is one rule: a tenant may hold no more than it leaves free. So one tenant
// gets at most half, a second at most half of the rest, and so on. Unlike fixed
// quotas, this needs no settings and no count of the tenants, and a tenant that
// needs little finds room unless many others have taken all that they can.
package fairshare

import (
	"maps"

	"github.com/harborline/tideline/internal/access"
)

// An Account records how much each tenant holds. access.NoTenant may take everything.
type Account = Shares[access.Tenant]

// Shares is an Account for any kind of holder, such as producers. Holder 0 may take
// everything. The zero Shares is empty.
type Shares[Holder ~uint64] struct {
	total    int
	byHolder map[Holder]int
}

// Total returns how much all holders hold together.
func (a *Shares[Holder]) Total() int { return a.total }

// Of returns what one holder has. Holder 0 has no share of its own.
func (a *Shares[Holder]) Of(holder Holder) int { return a.byHolder[holder] }

// Add charges n to a holder, whatever the limit. A negative n gives it back.
func (a *Shares[Holder]) Add(holder Holder, n int) {
	if n == 0 {
		return
	}
	if a.byHolder == nil {
		a.byHolder = map[Holder]int{}
	}
	a.total += n
	held := a.byHolder[holder] + n
	if held == 0 {
		delete(a.byHolder, holder)
	} else {
		a.byHolder[holder] = held
	}
}

// Fits reports whether a holder could hold n more within its share of limit.
func (a *Shares[Holder]) Fits(holder Holder, n, limit int) bool {
	if holder == 0 {
		return a.total+n <= limit
	}
	return Fits(a.byHolder[holder], a.total, n, limit)
}

// FitsWithout is Fits, were a part of the account given back.
func (a *Shares[Holder]) FitsWithout(part *Shares[Holder], holder Holder, n, limit int) bool {
	if holder == 0 {
		return a.total-part.total+n <= limit
	}
	return Fits(a.byHolder[holder]-part.byHolder[holder], a.total-part.total, n, limit)
}

// Fits is the rule itself, for a caller that counts what is held: whether one that has held of the total may take n more.
func Fits(held, total, n, limit int) bool { return max(held+n, 0) <= limit-total-n }

// Share returns how much a holder holds, and the most that it could hold beside the others.
func (a *Shares[Holder]) Share(holder Holder, limit int) (held, most int) {
	held = a.byHolder[holder]
	if most = limit - (a.total - held); holder != 0 {
		most /= 2
	}
	return held, most
}

// Take charges n to a holder, unless the holder would then hold more than its share of limit.
func (a *Shares[Holder]) Take(holder Holder, n, limit int) bool {
	if !a.Fits(holder, n, limit) {
		return false
	}
	a.Add(holder, n)
	return true
}

// Scale leaves each holder the same part of what it has.
func (a *Shares[Holder]) Scale(part float64) {
	for holder, held := range a.byHolder {
		a.Add(holder, int(float64(held)*part)-held)
	}
}

// Merge adds all that the holders have in another account.
func (a *Shares[Holder]) Merge(other *Shares[Holder]) {
	for holder, n := range other.byHolder {
		a.Add(holder, n)
	}
}

// Clone returns a copy that later changes don't affect.
func (a *Shares[Holder]) Clone() *Shares[Holder] {
	return &Shares[Holder]{a.total, maps.Clone(a.byHolder)}
}
