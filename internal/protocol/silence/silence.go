// Package silence guesses whether the holders of silent leases are cut off, and not dead.
//
// It has two grounds for that. A Roll follows which members are in reach, since holders that fell
// silent along with a node may be with it (rollcall.go, attendance.go). Crowds finds many clients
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

// An Absence of a member began between From and By. The zero value is none.
type Absence struct{ From, By time.Duration }

// Covers reports whether a lease that expires at deadline fell silent when the member went out of reach, or
// soon after. Its holder may then be with that member. One that had missed two renewals by then had other trouble.
func (a Absence) Covers(t *Lease, deadline time.Duration) bool {
	notHeardSince := t.Basis == Guessed || t.Heard <= a.By+timing.PartitionSpread
	return notHeardSince && deadline-a.From > t.TTL/3
}
