// Package silence guesses whether the holders of silent leases are cut off, and not dead.
//
// It has two grounds for that. A Roll follows which members are in reach, since a silent holder
// may be with one that is not (rollcall.go, attendance.go). Crowds finds many clients
// of a tenant that fell silent together, as when a rack loses its network (crowds.go, reports.go).
//
// A guess decides one thing: when a lease that states no linger expires. It never delays a mark,
// so a wrong one costs a late expiry, or an incarnation, and never traffic or a lock. Don't add
// rules here: a holder that needs a certain outcome states a linger. See journal/unheard-leases.md.
//
// The roll also tells the node whether it is in a minority (members.go), which is no guess.
package silence

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Client is whoever registered a lease, within a tenant.
type Client struct {
	Tenant access.Tenant
	ID     uint64
}

// A Basis says what a lease's silence is counted from.
type Basis uint8

const (
	// Registered means that the lease has never been renewed.
	Registered Basis = iota
	// Renewed means from its last renewal.
	Renewed
	// Guessed means that this writer doesn't know when the lease was last renewed.
	Guessed
)

// A Lease is what its writer knows of one lease's silence. Its times are on the node's clock.
type Lease struct {
	Client Client
	TTL    time.Duration
	// Heard is when the silence began.
	Heard time.Duration
	// CutOff is how much of it the writer knows that it may not have heard, or spent on committing the renewal.
	CutOff time.Duration
	Basis  Basis
	// InCrowd is set if it had begun when a crowd of its tenant's clients fell silent.
	InCrowd bool
}

// Term returns how long a renewal keeps a lease while nothing delays it.
func Term(ttl time.Duration) time.Duration {
	return host.Padded(max(ttl, min(ttl+timing.ShortTTLExtra, timing.ShortTTL)))
}

// Missed reports whether the lease has missed a renewal. Holders send one every third of the TTL.
func (t *Lease) Missed(now time.Duration) bool { return now-t.Heard > t.TTL/2 }

// Age returns how long the lease has been silent while the writer could have heard it.
func (t *Lease) Age(now time.Duration) time.Duration { return now - t.Heard - t.CutOff }

// A Shard has the leases of one shard that this node writes.
type Shard interface {
	// Silences visits them all.
	Silences(visit func(*Lease))
	// Hearing reports whether the writer could hear its holders at the last sweep. If not, their silence proves nothing.
	Hearing() bool
}

// An Absence is a time, up to the present, for which some member has passed no renewals on. The zero value is none.
//
// How long ago the member went says nothing of its clients: one that crashed looks like one that is cut off,
// and a holder may be left with it at any time. Only one that is known to be stopped has none.
type Absence struct {
	underWay bool
	from     time.Duration
}

// AbsentSince returns an absence that began at from.
func AbsentSince(from time.Duration) Absence { return Absence{underWay: true, from: from} }

// or returns the older of two.
func (a Absence) or(b Absence) Absence {
	if !a.underWay || b.underWay && b.from < a.from {
		return b
	}
	return a
}

// Covers reports whether the holder of a lease that expires at deadline may be with the member.
// One that had missed two renewals before the member went had other trouble.
func (a Absence) Covers(t *Lease, deadline time.Duration) bool {
	return a.underWay && deadline-a.from > t.TTL/3
}
