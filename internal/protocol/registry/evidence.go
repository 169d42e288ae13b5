package registry

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file decides which leases to hold (see doubt.go), and up to when silence is proved.
// members.go and crowds.go have the parts that take some judgement.

// Evidence is what a node knows of the silences in all the shards that it writes. The zero
// value has no grounds for a hold, and proves nothing.
type Evidence struct {
	// ProvenAt is a time up to which the node has read its clients, and after which it has heard
	// most members. A lease that ran out later may have a renewal that is unread or cut off.
	ProvenAt time.Duration
	// Lags has the families of tokens whose own requests the node is behind on, and by how much.
	Lags map[access.Tenant]time.Duration
	// Absences has one for each member that is out of reach, or can't forward its clients' renewals.
	Absences []Absence
	// Revoked, if set, reports whether every token of a family is revoked.
	Revoked func(family access.Tenant) bool

	tenants map[access.Tenant]*tenant
	// anyMissed is whether the last Weigh found a lease that had missed a renewal.
	anyMissed bool
	// allSilent is whether a sweep since has held one because all of its tenant's clients were silent.
	allSilent bool
}

// An Absence began between From and By.
type Absence struct{ From, By time.Duration }

// covers reports whether a lease fell silent when the member went out of reach, or soon after. Its holder
// may then be with that member. One that had missed two renewals by then had other trouble.
func (a Absence) covers(t *lease) bool {
	notHeardSince := t.basis == guessed || t.heard <= a.By+timing.PartitionSpread
	return notHeardSince && t.expiry.deadline-a.From > t.ttl/3
}

// AnyMissed reports whether some lease has missed a renewal, so that it matters who is in reach.
func (e *Evidence) AnyMissed() bool { return e.anyMissed }

// AllSilent reports whether the last sweeps held a lease because all of its tenant's clients were silent.
func (e *Evidence) AllSilent() bool { return e.allSilent }

// reasonToHold returns the reason to doubt that one lease's holder can reach the node, if any.
func (e *Evidence) reasonToHold(t *lease, now time.Duration) api.HoldReason {
	if !t.missed(now) {
		return ""
	}
	switch n := e.tenants[t.client.family]; {
	case e.lag(t) > timing.LongestLag:
		return api.HoldOverloaded
	case t.statesLinger:
		return ""
	case slices.ContainsFunc(e.Absences, func(a Absence) bool { return a.covers(t) }):
		return api.HoldAbsentNode
	case e.Revoked != nil && t.renewedHere && e.Revoked(t.renewer) && e.Revoked(t.client.family):
		return "" // Its crowd is silent because it is turned away.
	case n != nil && n.allSilent(t, now):
		e.allSilent = true
		return api.HoldMassSilence
	case n != nil && t.inCrowd && n.holdsCrowd(now) && !n.hasOutlasted(t, now):
		return api.HoldMassSilence
	}
	return ""
}

// provesSilent reports whether a lease's deadline passed while the node could have heard its holder.
func (e *Evidence) provesSilent(t *lease, deadline, now time.Duration) bool {
	return deadline <= e.ProvenAt && now-deadline >= e.lag(t)
}

// lag returns how far the node is behind on the requests that may hold a lease's renewal.
func (e *Evidence) lag(t *lease) time.Duration {
	return max(e.Lags[t.client.family], e.Lags[t.renewer])
}
