package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file finds the node's reasons to pause expiry, which are signs that holders may not reach it, and tells
// clients and operators of them. registry/doubt.go says what a pause does to leases.

// An expiryPause has the evidence that all of a node's shards share.
type expiryPause struct {
	// These three are from the Config.
	isPaused   func(now time.Duration) bool
	renewalLag func() (shared, handshakes time.Duration, byTenant map[access.Tenant]time.Duration)
	roll       *silence.Roll

	evidence registry.Evidence
	// reason is the last sweep's reason to pause in all of the node's shards, if any.
	reason api.HoldReason
	// logged is what the log last said expiry was held for, and heldAt when it last was held.
	logged api.HoldReason
	heldAt time.Duration
}

// findPauseReason gathers the evidence, and returns the reason to pause that all of the node's shards share, if any.
func (set *Set) findPauseReason(now time.Duration) api.HoldReason {
	var written []silence.Shard
	for s := range set.sweep(set.leasing) {
		if s.registry.Leases != nil {
			written = append(written, s.registry.Leases)
		}
	}
	count := set.expiry.roll.Take(now)
	lag, handshakes, lags := set.expiry.renewalLag()
	e := &set.expiry.evidence
	e.ProvenAt, e.Lags, e.Absence = min(now-lag, count.MostHeardSince), lags, count.Absence
	e.HandshakeLag, e.Revoked = handshakes, set.auth.RevokedTenants()
	e.Crowds.Weigh(written, now)
	e.Crowds.Announce(set.host)
	if e.Crowds.AnyMissed() {
		set.expiry.roll.Call(now)
	}
	switch {
	case count.InMinority:
		return api.HoldMinority
	case lag > timing.LongestLag:
		return api.HoldOverloaded
	case set.expiry.isPaused(now):
		return api.HoldPaused
	}
	return ""
}

// pauseReason returns the shard's own reason to pause, or else the node's. A quorum shows in
// confirmations that keep arriving, however long each took on its way.
func (s *shard) pauseReason() api.HoldReason {
	if s.SinceConfirmation() > timing.LongestGap {
		return api.HoldNoQuorum
	}
	return s.set.expiry.reason
}

// An attestation says why the writer of an epoch holds expiry, if it does, and when that was heard.
type attestation struct {
	reason api.HoldReason
	epoch  record.Epoch
	at     time.Duration
	// late is how old it may have been by then.
	late time.Duration
	// only is peer.ExpiryPause.Only.
	only peer.Services
}

// warns reports whether w is a warning about some service that a filter picks.
func (s *shard) warns(w attestation, f record.Filter) bool {
	return w.reason != "" && (len(w.only) == 0 || s.registry.Table.Meets(f, w.only))
}

// stillCounts reports whether the expiries that ended a warning may have yet to be applied here.
func (s *shard) stillCounts(w attestation) bool {
	return w.reason != "" && s.Staleness() >= s.set.host.Now()-w.at
}

// keepWarning remembers the services of lastWarning, which one about others is about to replace.
func (s *shard) keepWarning() {
	kept, older := s.lastWarning, s.olderWarnings
	switch {
	case !s.stillCounts(older):
	case len(older.only) == 0 || len(kept.only) == 0:
		kept.only = nil
	default:
		kept.only = slices.Clone(kept.only).Add(older.only...)
	}
	s.olderWarnings = kept
}

// freshUntil returns until when the writer is known to have been at work a moment ago.
func (w attestation) freshUntil() time.Duration { return w.at - w.late + timing.LongestGap }

// justHeard reports whether the writer of an epoch was at work a moment ago.
func (w attestation) justHeard(epoch record.Epoch, now time.Duration) bool {
	return w.epoch == epoch && now <= w.freshUntil()
}

func (s *shard) hearWriter(w attestation) {
	if w.reason != "" {
		if !slices.Equal(w.only, s.lastWarning.only) {
			s.keepWarning()
		}
		s.lastWarning = w
	} else if s.attested.reason != "" && s.Ready() {
		s.AwaitReadIndex(func(bool) {}) // Or an idle follower would go on warning until its next probe.
	}
	s.attested = w
}

// ExpiryHeld says why the shard may list instances that are dead, or is empty.
func (s *shard) ExpiryHeld() api.HoldReason {
	now := s.set.host.Now()
	switch {
	case s.registry.Leases == nil && s.IsWriter():
		return api.HoldNewWriter
	case s.registry.Leases == nil && s.Staleness() >= now-s.lastWarning.at:
		return s.lastWarning.reason // The expiries that ended it may not be applied here yet.
	case s.registry.Leases == nil:
		return s.attested.reason
	}
	reason := s.registry.Leases.Held(now)
	if reason == api.HoldNewWriter && now < s.timersDue {
		return "" // The last writer had nothing overdue, and its timers are on their way.
	}
	return reason
}

// ExpiryHeldFor is ExpiryHeld for the services that a filter picks. It implements watch.Log.
func (s *shard) ExpiryHeldFor(f record.Filter) api.HoldReason {
	reason := s.ExpiryHeld()
	switch {
	case reason == "":
	case s.registry.Leases == nil && !s.IsWriter():
		if s.warns(s.lastWarning, f) || s.stillCounts(s.olderWarnings) && s.warns(s.olderWarnings, f) {
			return reason
		}
	case s.warns(attestation{reason: reason, only: s.heldOnly()}, f):
		return reason
	}
	return ""
}

// heldOnly returns the services that a writer's ExpiryHeld is about, or none if it is about all.
func (s *shard) heldOnly() peer.Services {
	if s.registry.Leases == nil {
		return nil
	}
	return s.registry.Leases.HeldOnly(s.set.host.Now())
}

// eachConfirmed visits the shards that an envelope has a probe or a confirmation of.
func (set *Set) eachConfirmed(e *peer.Envelope, visit func(*shard, peer.At)) {
	each := func(at peer.At) {
		if int(at.Shard) < len(set.shards) {
			visit(set.shards[at.Shard], at)
		}
	}
	for _, probe := range e.ReadIndexes {
		each(probe.At)
	}
	for _, confirm := range e.ReadIndexAcks {
		each(confirm.ReadIndex.At)
	}
}

// AnnounceHolds tells followers, which answer look-ups and watches too, where this node holds
// expiry. It does so beside every confirmation, so that the warning is as fresh as the answer.
func (set *Set) AnnounceHolds(e *peer.Envelope) {
	set.announceVoids(e)
	set.eachConfirmed(e, func(s *shard, at peer.At) {
		if !s.IsWriter() {
			return
		}
		if reason := s.ExpiryHeld(); reason != "" {
			e.ExpiryPauses = append(e.ExpiryPauses, peer.ExpiryPause{At: at, Reason: string(reason), Only: s.heldOnly()})
		}
	})
}

// noteHolds takes what AnnounceHolds has said. It must come before the confirmations release any look-up.
func (set *Set) noteHolds(e *peer.Envelope) {
	note := func(at peer.At, reason api.HoldReason, only peer.Services) {
		if s := set.shards[at.Shard]; at.Epoch == s.Epoch() && s.Writer() == e.From.Replica() {
			s.hearWriter(attestation{reason, at.Epoch, set.host.Now(), set.detector.Backlog(e.From.Node), only})
		}
	}
	set.eachConfirmed(e, func(_ *shard, at peer.At) { note(at, "", nil) })
	for _, hold := range e.ExpiryPauses {
		if set.host.Map.HasShard(hold.At.Shard) {
			note(hold.At, api.HoldReason(hold.Reason), hold.Only)
		}
	}
}

// expiryHeld says why any shard that the node writes holds expiry or may list the dead, or is empty.
// Trouble goes before a hold on a guess, and that before a mere warning.
func (set *Set) expiryHeld() api.HoldReason {
	var suspicion, warning api.HoldReason
	for _, s := range set.leasing {
		if s.registry.Leases == nil {
			continue
		}
		reason := s.ExpiryHeld()
		if reason.IsTrouble() {
			return reason
		}
		suspicion, warning = cmp.Or(s.registry.Leases.Suspicion(), suspicion), cmp.Or(reason, warning)
	}
	return cmp.Or(suspicion, warning)
}

// logHold logs when a hold begins and ends. One that comes and goes is logged as one.
func (set *Set) logHold(now time.Duration) {
	reason := set.expiryHeld()
	if reason.IsTrouble() || reason.IsGuess() {
		set.expiry.heldAt = now
	} else {
		reason = ""
	}
	if reason == set.expiry.logged || (reason == "" && now-set.expiry.heldAt < timing.ProblemLogGap) {
		return
	}
	set.expiry.logged = reason
	if reason == "" {
		set.host.Log.Info("expiry is no longer on hold")
	} else {
		set.host.Log.Warn("holding expiry", "reason", string(reason))
	}
}

var holdAdvice = map[api.HoldReason]string{
	api.HoldPaused:     "check the machine's load",
	api.HoldNoQuorum:   "check those nodes, and the network to them",
	api.HoldMinority:   "bring them back, or remove those that are gone for good",
	api.HoldOverloaded: "lower the load, or add a node",
	api.HoldBacklog:    "check the disks and the load of this node and its followers, and for holders that renew too seldom for their TTL",
}

// holdProblem words a hold for the node's status.
func holdProblem(reason api.HoldReason) string {
	if reason == api.HoldBacklog {
		return "dead instances are listed late, because " + reason.Explain() + ": " + holdAdvice[reason]
	}
	return "expiry is on hold, and leases don't run down, because " + reason.Explain() + ": " + holdAdvice[reason]
}
