package poller

import (
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/access"
)

// Lag counts any byte that is unread, so one connection that never runs dry makes it grow.
// Leases need to know more: whose bytes those are. Otherwise one client's flood would
// pass for a node that can't hear anybody. Each set has its own lag, and the worst counts.

// lag is the part of a set that tells other threads how far its reading has got.
type lag struct {
	// caughtUpAt is the last time up to which all that had arrived has been read.
	caughtUpAt atomic.Int64
	// passedAt is when the last whole pass began.
	passedAt atomic.Int64
	// asleep is set while the set's thread waits for something to read.
	asleep atomic.Bool
}

// A pass is a series of listings in which every connection that was ready has been read once.
// The kernel lists them in turn, so it is over when as many have been listed as there are.
type pass struct {
	began  time.Duration
	listed int
}

// noteQuiet notes that no connection was ready just after the given time. That proves
// nothing while the set's last owner is still in it: what it has read may not be handed over yet.
func (s *set) noteQuiet(at time.Duration) {
	if s.serving.TryLock() {
		s.caughtUpAt.Store(int64(at))
		s.passedAt.Store(int64(at))
		s.serving.Unlock()
	}
}

// noteListingRead follows a listing whose connections have all been read. It needs s.serving.
func (s *set) noteListingRead() {
	if !s.leftOver {
		s.caughtUpAt.Store(int64(s.listedAt))
	}
	if s.pass.listed == 0 {
		s.pass.began = s.listedAt
	}
	s.pass.listed += len(s.listing)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.listing) < maxEvents:
		s.pass.began = s.listedAt
	case s.pass.listed < 2*len(s.conns): // Those that became ready meanwhile are listed too.
		return
	}
	s.passedAt.Store(int64(s.pass.began))
	for c := range s.behindSince {
		if c.listedAt < s.pass.began { // It is closed, or its last read happened to take all that there was.
			c.behind = false
			delete(s.behindSince, c)
		}
	}
	s.unread.Store(len(s.behindSince) > 0) // Only another listing can show that they have caught up.
	s.pass = pass{}
}

// noteUnread follows a read of the connection. It needs s.serving.
func (s *set) noteUnread(c *Conn) {
	behind := c.options.Renewals && c.socket.mayHaveMore
	c.listedAt = s.listedAt
	if behind == c.behind {
		return
	}
	c.behind = behind
	s.mu.Lock()
	defer s.mu.Unlock()
	if behind {
		s.behindSince[c] = time.Duration(s.passedAt.Load())
	} else {
		delete(s.behindSince, c)
	}
}

// lagAt is Lag for one set. Sleep with nothing to read is no lag, or an idle node would seem busy.
// But a thread that is paused or starved sleeps on when bytes come, so the kernel is asked.
func (s *set) lagAt(now time.Duration) time.Duration {
	if s.asleep.Load() && s.ready.quiet() && s.asleep.Load() {
		return 0
	}
	return max(now-time.Duration(s.caughtUpAt.Load()), 0)
}

// Lag returns how long bytes may have been waiting unread in the socket of an ordinary connection.
func (p *Poller) Lag() (lag time.Duration) {
	now := p.now()
	for _, s := range p.ordinary {
		lag = max(lag, s.lagAt(now))
	}
	return lag
}

// RenewalLags returns how long renewals may have been waiting unread, for each Options.Payer.
// That of payer 0 holds for all.
func (p *Poller) RenewalLags() map[access.Tenant]time.Duration {
	now, lags := p.now(), map[access.Tenant]time.Duration{}
	for _, s := range p.ordinary {
		lags[0] = max(lags[0], min(s.lagAt(now), now-time.Duration(s.passedAt.Load())))
		s.mu.Lock()
		for c, since := range s.behindSince {
			lags[c.options.Payer] = max(lags[c.options.Payer], now-since)
		}
		s.mu.Unlock()
	}
	return lags
}
