package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
)

func (s *shard) renew(session *Session, r *api.Request, arrived time.Duration) {
	if v := s.checkMembersRenewal(session, r.Renew); v.code != api.Code_OK {
		session.Fail(r, v.code, v.message)
		return
	}
	s.renewAndConfirm(session, r.Renew, arrived, func(code api.Code) {
		held := s.ExpiryHeldFor(record.Filter{Class: record.Service, Name: r.Renew.Service})
		if code == api.Code_OK && held == "" {
			session.SendFlat(s.set.watches.Slabs.Acks.New(flat.Ack{ID: r.Id}), flat.AckBytes)
			return
		}
		answer := &api.Response{Id: r.Id, Code: code}
		answer.SetExpiryHeld(held)
		session.Send(answer)
	})
}

// A renewal is one that the writer has yet to answer.
type renewal struct {
	session *Session
	request *api.Renew
	// arrived is when it reached the node, and since is when the shard took it.
	arrived, since time.Duration
	done           func(api.Code)
	// waiting is set while it is among the shard's revivals.
	waiting bool
}

func (r *renewal) key() registry.Key {
	return registry.Key{Service: r.request.Service, Instance: r.request.Instance}
}

// renewAndConfirm resets the timer at once, and calls done once the epoch is known to
// have been open since. Any later writer then starts the lease's TTL later still.
// If the lease is marked unheard, it first waits until the revival is committed.
func (s *shard) renewAndConfirm(session *Session, m *api.Renew, arrived time.Duration, done func(api.Code)) {
	s.set.served.renewals++
	s.tryRenewal(renewal{session: session, request: m, arrived: arrived, since: s.set.host.Now(), done: done})
}

func (s *shard) tryRenewal(r renewal) {
	m, done := r.request, r.done
	code := api.Code_NO_LEASE
	if s.registry.Leases.HasOtherTTL(r.key(), m) {
		code = api.Code_CONFLICT
	} else if !s.mayHaveLostItsTurn(r.key(), m.Incarnation) && !s.hasLostUpdate(r.key(), m) {
		code = s.registry.Leases.Renew(r.key(), m.Incarnation, r.arrived, s.set.host.Now())
	}
	if code == api.Code_RETRY && s.registry.Leases.AwaitsRevival(r.key(), m.Incarnation) {
		s.awaitRevival(r)
		return
	}
	if code == api.Code_OK {
		s.registry.Leases.RenewedBy(m.Incarnation, r.session.Tenant())
	}
	s.confirm(r.session, m.SizeVT(), func(ok bool) {
		if ok {
			done(code)
		} else {
			done(api.Code_RETRY)
		}
	})
}

// sweepLeases accounts for the time since the last sweep, and appends the expiries, marks and revivals that are due.
func (set *Set) sweepLeases(now time.Duration) {
	set.leasing = slices.DeleteFunc(set.leasing, func(s *shard) bool { return s.registry.Leases == nil && s.handover == nil })
	set.expiry.reason = set.findPauseReason(now)
	for s := range set.sweep(set.leasing) {
		if s.registry.Leases != nil {
			s.sweepLeases(now)
		}
		s.sendTimers(now)
	}
	set.appendFlips()
	if set.expiry.evidence.Crowds.AllSilent() {
		set.host.Count(coverage.AllSilent)
	}
	set.logHold(now)
}

func (s *shard) sweepLeases(now time.Duration) {
	reason := s.pauseReason()
	if !s.Serving() {
		reason = api.HoldNoQuorum // The epoch is sealed, and the next has yet to open.
	}
	if reason != "" {
		s.set.host.Count(coverage.ClockStopped)
	}
	s.appendExpiries(s.registry.Leases.Sweep(now, reason, &s.set.expiry.evidence, s.Next()))
	s.makeRoom()
	s.sweepNotes(now)
	s.failLateRenewals(now)
	if s.registry.Leases.Suspicion() == api.HoldMassSilence {
		s.set.host.Count(coverage.MassSilence)
	}
}

// makeRoom expires the held leases whose room has been given to others. See registry/giveway.go.
func (s *shard) makeRoom() {
	if s.registry.Leases != nil && s.Serving() {
		s.appendExpiries(s.registry.Leases.GiveWay(s.Next()))
	}
}

func (s *shard) appendExpiries(expiries []registry.Expiry) {
	for _, e := range expiries {
		s.set.served.expiries++
		s.Append([]record.Record{record.New(e.Kind, e.Service, record.Origin{}, false, e.Data)}, nil)
	}
}
