package clientcore

import (
	"errors"
	"math/bits"
	"time"

	"github.com/harborline/tideline/api"
)

// clockSlack takes one part in this many off a lease's TTL, since the writer's
// clock may run faster than ours.
const clockSlack = 100

// Leases renew in batches, so that those with one writer share a packet, and so do their
// answers. A batch has a fixed phase in the interval. If the next renewal were counted from
// the last, an outage would leave every client's leases renewing in the same instant for ever.
const (
	// leaseBatch bounds a batch, so that a client with many leases sends no large burst.
	leaseBatch = 64
	// phaseStep lies between the phases of one batch and the next, in 2^-64 of an interval.
	// It is the golden ratio, which spreads any number of batches about evenly.
	phaseStep = 0x9e3779b97f4a7c15
)

// LeaseState is what a holder can know about its lease.
type LeaseState uint8

const (
	// Held means that the lease can't have expired.
	Held LeaseState = iota
	// AtRisk means that a TTL has passed since the last acknowledged renewal was
	// sent, so the lease may be lost. It may as well be that the cluster was
	// stopped and expired nothing, so renewing goes on, and it can become Held again.
	AtRisk
	// Ended is final: the lease is gone, or is no longer being renewed.
	Ended
)

func (s LeaseState) String() string { return [...]string{"held", "at risk", "ended"}[s] }

// LeaseConfig describes a registration that has been acknowledged.
type LeaseConfig struct {
	Renew *api.Renew
	TTL   time.Duration
	// Interval is the most time between renewals, or 0. Writers judge a silence by
	// a renewal every third of the TTL (see registry/doubt.go), so it is never more than that.
	Interval time.Duration
	// Sent is when the registration was sent. It counts as the first renewal.
	Sent time.Duration
	// OnTry, if set, is called when a try at renewing has ended.
	OnTry func(RenewalTry)
}

// A RenewalTry is one call of Renew by a lease, with times on the scale of World.Now.
type RenewalTry struct {
	// Due is when the renewal fell due. A try that follows a timeout has the same as the last.
	Due time.Duration
	// Began is when the call was made, and Sent when the attempt that was answered was sent.
	// If none was, Sent is Began.
	Began, Sent time.Duration
	// Timeout is how long the try had, from Began.
	Timeout time.Duration
	Err     error
}

// LeaseStatus is a lease's state, with times on the scale of World.Now.
type LeaseStatus struct {
	State LeaseState
	// Renewed is when the last acknowledged renewal was sent. The time of its
	// acknowledgement would be unsafe, as that can be delayed without limit.
	Renewed time.Duration
	// Until is when the lease becomes AtRisk, unless it is renewed.
	Until time.Duration
	// Err is why it Ended: ErrNoLease, ErrReplaced, ErrDenied or ErrClosed.
	Err error
}

// A Lease renews one registration.
type Lease struct {
	slot
	s       *Session
	config  LeaseConfig
	status  LeaseStatus
	notify  func(LeaseStatus)
	renewed func(Result)  // onResult, bound once
	renewal *call         // nil between renewals
	began   time.Duration // of the last renewal
	overdue []overdueRenewal
	due     timer
	risk    timer
}

// Keep renews a lease until it is gone or stopped. notify is called for each
// acknowledged renewal and each change of state.
func (s *Session) Keep(config LeaseConfig, notify func(LeaseStatus)) *Lease {
	if config.Interval <= 0 || config.Interval > config.TTL/3 {
		config.Interval = config.TTL / 3
	}
	l := &Lease{s: s, config: config, notify: notify}
	l.renewed, l.due.fire, l.risk.fire = l.onResult, l.onDue, l.atRisk
	if len(s.leases.items) == 0 {
		s.longestTTL = 0
	}
	s.longestTTL = max(s.longestTTL, config.TTL)
	s.leases.add(l)
	l.extend(config.Sent)
	s.timers.set(&l.due, max(l.nextTurn(config.Sent), s.world.Now()))
	return l
}

// nextTurn returns the first time after sent at which the lease's batch renews, which is
// at most an interval later. A lease's place in the roster names its batch, so batches stay
// full as leases come and go. One that is moved to another batch renews early, once.
func (l *Lease) nextTurn(sent time.Duration) time.Duration {
	interval := l.config.Interval
	phase, _ := bits.Mul64(l.s.leasePhase+uint64(l.index/leaseBatch)*phaseStep, uint64(interval))
	sinceTurn := ((sent-time.Duration(phase))%interval + interval) % interval
	return sent - sinceTurn + interval
}

// Status returns what was last notified, or the state that the lease began with.
func (l *Lease) Status() LeaseStatus { return l.status }

// NoteUpdate has later renewals name the revision of an acknowledged update, so that the lease ends if that is lost.
func (l *Lease) NoteUpdate(revision uint64) {
	if r := l.config.Renew; revision > r.Revision { // A renewal that is under way still has r.
		l.config.Renew = &api.Renew{Service: r.Service, Instance: r.Instance, Incarnation: r.Incarnation, TtlMs: r.TtlMs, Revision: revision}
	}
}

// Stop ends the renewing, with ErrClosed. It does not deregister.
func (l *Lease) Stop() { l.end(ErrClosed) }

// extend takes note of an acknowledged renewal. One that was answered more than a
// TTL after it was sent proves nothing about the present.
func (l *Lease) extend(sent time.Duration) {
	l.status = LeaseStatus{State: AtRisk, Renewed: sent, Until: l.heldUntil(sent)}
	l.dropOverdue(sent)
	if l.s.world.Now() < l.status.Until {
		l.status.State = Held
		l.s.timers.set(&l.risk, l.status.Until)
	} else {
		l.s.timers.stop(&l.risk)
	}
}

func (l *Lease) heldUntil(sent time.Duration) time.Duration {
	return sent + l.config.TTL - l.config.TTL/clockSlack
}

func (l *Lease) onDue() { l.renew(l.patience()) }

// renew begins a try, which also goes by another node once it has waited for so long.
func (l *Lease) renew(wait time.Duration) {
	l.began = l.s.world.Now()
	l.renewal = l.s.renew(l.config.Renew, wait, l.patience(), l.began+l.timeout(), l.renewed)
	l.renewal.lease = l
}

func (l *Lease) patience() time.Duration { return min(l.config.TTL/latePart, l.timeout()/2) }

func (l *Lease) timeout() time.Duration {
	return min(max(l.config.Interval, minRenewalWait), maxRenewalWait)
}

func (l *Lease) onResult(r Result) {
	l.renewal = nil
	l.reportTry(r)
	switch {
	case l.status.State == Ended:
	case r.Err == nil:
		l.extend(r.Sent)
		l.s.timers.set(&l.due, l.nextTurn(r.Sent))
		l.notify(l.status)
	case errors.Is(r.Err, ErrNoLease):
		l.end(ErrNoLease)
	case errors.Is(r.Err, ErrReplaced):
		l.end(ErrReplaced)
	case errors.Is(r.Err, ErrTimeout):
		l.renew(0)
	default:
		l.s.timers.set(&l.due, l.s.world.Now()+l.s.jitter(l.config.Interval))
	}
}

func (l *Lease) reportTry(r Result) {
	if l.config.OnTry == nil {
		return
	}
	try := RenewalTry{Due: l.due.at, Began: l.began, Sent: l.began, Timeout: l.timeout(), Err: r.Err}
	if r.Response != nil {
		try.Sent = r.Sent
	}
	l.config.OnTry(try)
}

func (l *Lease) atRisk() {
	l.status.State = AtRisk
	l.notify(l.status)
}

func (l *Lease) end(cause error) {
	if l.status.State == Ended {
		return
	}
	l.status.State, l.status.Err = Ended, cause
	l.s.timers.stop(&l.due)
	l.s.timers.stop(&l.risk)
	l.s.leases.remove(l)
	if l.renewal != nil {
		l.renewal.Cancel(ErrClosed)
	}
	l.dropOverdue(Never)
	l.notify(l.status)
}
