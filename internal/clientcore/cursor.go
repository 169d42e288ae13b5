package clientcore

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
)

// A cursor is how far a watch has got in one shard.
type cursor struct {
	started bool // whether next is known
	next    uint64
	history uint64         // the one that next is of
	asOf    time.Duration  // the best of any mark so far, since next only grows
	warning api.HoldReason // that mark's
	missed  int            // sweeps since the last answer that showed progress
}

// cursorAt takes From and History as WatchConfig has them.
func (s *Session) cursorAt(from, history *uint64) cursor {
	if from == nil {
		return cursor{asOf: -UnknownStaleness}
	}
	return cursor{started: true, next: *from, history: *cmp.Or(history, new(s.CursorHistory())), asOf: -UnknownStaleness}
}

// from returns the cursor as a request has it.
func (c *cursor) from() (next, history *uint64) {
	if !c.started {
		return nil, nil
	}
	return new(c.next), new(c.history)
}

// take moves the cursor past an answer that came on l. lags says that another replica would do better.
func (c *cursor) take(s *Session, sh *shard, l *link, choice choice, r *api.Response) (d Delivery, lags bool) {
	// A follower with a stuck disk goes on sending marks, but never catches the subscription up.
	stuck := choice == preferFollower && r.StalenessUs == api.UnknownStaleness && r.Next == c.next
	if !stuck {
		c.missed = 0
	}
	c.started, c.next, c.history = true, r.Next, r.CursorHistory()
	sh.known = max(sh.known, r.Next)
	d = Delivery{Shard: sh.id, Response: r}
	for _, e := range r.Entries {
		d.Cost += e.Cost()
	}
	if len(r.Entries) > 0 {
		return d, false
	}
	// The node's figure doesn't count the time since it sent this, which is long
	// if we were paused. So count from a time that is surely earlier.
	staleness := Staleness(r)
	c.date(r, l.proven-staleness)
	d.AsOf = c.asOf
	// A subscription that is still catching up states no staleness. That says
	// nothing against its node, and would be the same at any other.
	if r.StalenessUs == api.UnknownStaleness || staleness <= missedMarks*api.ProgressInterval {
		return d, false
	}
	s.widen()
	return d, choice == preferFollower
}

// date takes the time that a mark vouches for. If an earlier mark's is better, this one
// borrows it, and so must also repeat any warning that was true then.
func (c *cursor) date(mark *api.Response, asOf time.Duration) {
	if asOf >= c.asOf {
		c.asOf, c.warning = asOf, api.HoldReason(mark.ExpiryHeldReason)
	} else if !mark.ExpiryHeld {
		mark.SetExpiryHeld(c.warning)
	}
}

// missMark counts a sweep, and reports whether too many have passed without an answer.
func (c *cursor) missMark() bool {
	c.missed++
	return c.missed > missedMarks
}
