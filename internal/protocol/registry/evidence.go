package registry

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file decides which leases to hold (see doubt.go), and up to when silence is proved.
// Package silence has the parts that take some judgement.

// Evidence is what a node knows of the silences in all the shards that it writes. The zero
// value has no grounds for a hold, and proves nothing.
type Evidence struct {
	// ProvenAt is a time up to which the node has read its clients, and after which it has heard
	// most members. A lease that ran out later may have a renewal that is unread or cut off.
	ProvenAt time.Duration
	// HandshakeLag is how long some caller has been waiting for a TLS handshake. That may be a
	// holder, or a stranger who would keep the dead for ever, so it is only grounds for a guess.
	HandshakeLag time.Duration
	// Lags has the tenants whose own requests the node is behind on, and by how much.
	Lags map[access.Tenant]time.Duration
	// Absence and Crowds are the other grounds for a hold on a guess.
	Absence silence.Absence
	Crowds  silence.Crowds
	// Revoked, if set, reports whether every token of a tenant is revoked.
	Revoked func(tenant access.Tenant) bool
}

// reasonToHold returns the reason to doubt that one lease's holder can reach the node, if any.
func (e *Evidence) reasonToHold(t *lease, now time.Duration) api.HoldReason {
	if !t.silence.Missed(now) {
		return ""
	}
	switch {
	case e.lag(t) > timing.LongestLag:
		return api.HoldOverloaded
	case t.statesLinger:
		return ""
	case e.Absence.Covers(&t.silence, t.expiry.deadline):
		return api.HoldAbsentNode
	case e.Revoked != nil && t.renewedHere && e.Revoked(t.renewer) && e.Revoked(t.silence.Client.Tenant):
		return "" // Its crowd is silent because it is turned away.
	case e.Crowds.Holds(&t.silence, now):
		return api.HoldMassSilence
	case e.HandshakeLag > timing.LongestLag:
		return api.HoldHandshakes
	}
	return ""
}

// provesSilent reports whether a lease's deadline passed while the node could have heard its holder.
func (e *Evidence) provesSilent(t *lease, deadline, now time.Duration) bool {
	return deadline <= e.ProvenAt && now-deadline >= e.lag(t)
}

// lag returns how far the node is behind on the requests that may hold a lease's renewal.
func (e *Evidence) lag(t *lease) time.Duration {
	return max(e.Lags[t.silence.Client.Tenant], e.Lags[t.renewer])
}
