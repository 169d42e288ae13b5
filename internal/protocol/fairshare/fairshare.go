// Package fairshare divides a limited amount, such as a shard's room for
// registrations, among the tokens that use it. It is for what can't be taken back from
// a token: replicated state, and requests that a queue has accepted.
//
// Tokens that an admin of a prefix makes are charged as that admin: the serial that
// callers give here is that of access.Token.Family.
//
// There is one rule: a token may hold no more than it leaves free. So one token
// gets at most half, a second at most half of the rest, and so on. Unlike fixed
// quotas, this needs no settings and no count of the tokens, and a token that
// needs little finds room unless many others have taken all that they can.
package fairshare

import "maps"

// NoToken stands for the callers of a cluster that has no tokens, and for the
// nodes themselves. It may take everything.
const NoToken = 0

// An Account records how much each token holds, by the token's serial. The zero
// Account is empty.
type Account struct {
	total   int
	byToken map[uint64]int
}

// Total returns how much all tokens hold together.
func (a *Account) Total() int { return a.total }

// Add charges n to a token, whatever the limit. A negative n gives it back.
func (a *Account) Add(token uint64, n int) {
	if n == 0 {
		return
	}
	if a.byToken == nil {
		a.byToken = map[uint64]int{}
	}
	a.total += n
	held := a.byToken[token] + n
	if held == 0 {
		delete(a.byToken, token)
	} else {
		a.byToken[token] = held
	}
}

// Fits reports whether a token could hold n more within its share of limit.
func (a *Account) Fits(token uint64, n, limit int) bool {
	free := limit - a.total - n
	return free >= 0 && (token == NoToken || a.byToken[token]+n <= free)
}

// Share returns how much a token holds, and the most that it could hold beside the others.
func (a *Account) Share(token uint64, limit int) (held, most int) {
	held = a.byToken[token]
	if most = limit - (a.total - held); token != NoToken {
		most /= 2
	}
	return held, most
}

// Take charges n to a token, unless the token would then hold more than its share of limit.
func (a *Account) Take(token uint64, n, limit int) bool {
	if !a.Fits(token, n, limit) {
		return false
	}
	a.Add(token, n)
	return true
}

// Clone returns a copy that later changes don't affect.
func (a *Account) Clone() *Account { return &Account{a.total, maps.Clone(a.byToken)} }
