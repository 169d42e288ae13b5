package poller

import (
	"time"

	"github.com/harborline/tideline/internal/access"
)

// Lag counts any byte that is unread, so one connection that never runs dry makes it grow.
// Leases need to know more: whose bytes those are. Otherwise one client's flood would
// pass for a node that can't hear anybody.

// A pass is a series of listings in which every connection that was ready has been read once.
// The kernel lists them in turn, so it is over when as many have been listed as there are.
type pass struct {
	began  time.Duration
	listed int
}

// notePass follows a listing whose connections have all been read. It needs p.reading.
func (p *Poller) notePass() {
	r := &p.reading
	if r.pass.listed == 0 {
		r.pass.began = r.listedAt
	}
	r.pass.listed += len(r.ordinary)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(r.ordinary) < maxEvents-1:
		r.pass.began = r.listedAt
	case r.pass.listed < 2*len(p.conns): // Those that became ready meanwhile are listed too.
		return
	}
	p.passedAt.Store(int64(r.pass.began))
	for c := range p.behindSince {
		if c.listedAt < r.pass.began { // It is closed, or its last read happened to take all that there was.
			c.behind = false
			delete(p.behindSince, c)
		}
	}
	r.pass = pass{}
}

// noteUnread follows a read of the connection. It needs p.reading.
func (c *Conn) noteUnread() {
	p, behind := c.poller, c.options.Renewals && c.socket.mayHaveMore
	c.listedAt = p.reading.listedAt
	if behind == c.behind {
		return
	}
	c.behind = behind
	p.mu.Lock()
	defer p.mu.Unlock()
	if behind {
		p.behindSince[c] = time.Duration(p.passedAt.Load())
	} else {
		delete(p.behindSince, c)
	}
}

// RenewalLags returns how long renewals may have been waiting unread, for each Options.Payer.
// That of payer 0 holds for all.
func (p *Poller) RenewalLags() map[access.Tenant]time.Duration {
	now := time.Since(p.born)
	lags := map[access.Tenant]time.Duration{0: min(p.Lag(), now-time.Duration(p.passedAt.Load()))}
	p.mu.Lock()
	defer p.mu.Unlock()
	for c, since := range p.behindSince {
		lags[c.options.Payer] = max(lags[c.options.Payer], now-since)
	}
	return lags
}
