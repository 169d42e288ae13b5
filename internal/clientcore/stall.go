package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// Work for a dead shard waits until its deadline. If many callers share the session, and a
// budget with it, a trickle of such work would soon hold all of that budget, and their calls
// to healthy shards would fail. So with Config.BoundStalledWork, the work that waits for
// stalled shards has an allowance, and what doesn't fit in it fails with ErrStalled.
//
// A shard has stalled once some work has waited for stallAfter, and its writer has answered
// no other meanwhile. Two kinds of work are spared. A write that has been let in is never
// ended early, which would leave its outcome unknown. A renewal is always sent, and gets
// stallAfter: a writer that never heard of it would expire a live lease.

// A workKind has an allowance of its own, so that no kind can crowd another out.
type workKind int

const (
	writeWork workKind = iota
	renewalWork
	readWork
	workKinds
)

// With these weights, each allowance is about a quarter of what a node lets one token have under way.
// That of writes is less than a pipeline's window, which one dead shard must not fill.
var stallAllowance = [workKinds]int{writeWork: 3072, renewalWork: 2048, readWork: 64}

const (
	writeBytesPerWeight = 32 << 10
	prefixWeight        = 4
	scanWeight          = 4
	backwardScanWeight  = 20
)

// stalls is the session's account of the work that waits for stalled shards.
type stalls struct {
	bounded bool
	// check is armed while any write or call waits.
	check timer
	// held is what the last check counted, and what has been let in since.
	held [workKinds]int
}

// take reports whether the allowance has room for more work, and counts it if so.
func (st *stalls) take(kind workKind, weight int) bool {
	if st.held[kind]+weight > stallAllowance[kind] {
		return false
	}
	st.held[kind] += weight
	return true
}

func writeWeight(w *api.Write) int { return 1 + w.SizeVT()/writeBytesPerWeight }

func (c *call) weight() (workKind, int) {
	switch {
	case c.renew != nil:
		return renewalWork, 1
	case c.ping:
		return readWork, 0 // A survey is no caller's, and soon ends by itself.
	case c.scan != nil && c.scan.Backward:
		return readWork, backwardScanWeight
	case c.scan != nil:
		return readWork, scanWeight
	case c.lookup.GetFilter().SpansShards(), c.lookup.GetFilter().GetKind() == api.Filter_FENCES:
		return readWork, prefixWeight
	}
	return readWork, 1
}

// AdmitWrite returns an error if w must not be passed to Write, because its shard has stalled.
func (s *Session) AdmitWrite(w *api.Write) error {
	if !s.stalls.bounded {
		return nil
	}
	sh := &s.shards[s.ShardOf(w.Name)]
	if !sh.stalled || s.stalls.take(writeWork, writeWeight(w)) {
		return nil
	}
	cause := ErrStalled
	if s.world.Now()-sh.stalledAt < briefStall {
		cause = ErrJustStalled
	}
	// With a key, another call may still take effect.
	return &Error{Outcome: outcome(len(w.IdempotencyKey) > 0), Cause: cause}
}

// admitCall cuts a new call short if its shard has stalled, and there is no room for it.
// A read that accepts staleness gets until the next check, since a follower may answer it.
func (s *Session) admitCall(c *call) {
	if c.shard.stalled && c.choice == writerOnly && !s.stalls.take(c.weight()) {
		c.cutShort()
	}
}

// cutShort brings the deadline forward. Ending the call here would run its callback too early.
func (c *call) cutShort() {
	end := c.began
	if c.renew != nil {
		end += stallAfter
	} else {
		c.dropped = true
	}
	if end < c.deadline.at {
		c.deadline.fire = func() { c.end(ErrStalled) }
		c.s.timers.set(&c.deadline, end)
	}
}

// watchForStalls must be called for each write and call, and returns the time.
func (s *Session) watchForStalls() time.Duration {
	now := s.world.Now()
	if s.stalls.bounded && !s.stalls.check.armed {
		s.timers.set(&s.stalls.check, now+stallCheck)
	}
	return now
}

// answered notes that the shard's writer has dealt with some work.
func (sh *shard) answered(now time.Duration) { sh.answeredAt, sh.stalled = now, false }

// checkStalls finds the stalled shards, and counts their work afresh.
func (s *Session) checkStalls() {
	now := s.world.Now()
	s.stalls.held = [workKinds]int{}
	var stalled []*shard
	for _, sh := range s.activeShards() {
		since, waits := sh.waitingSince()
		sh.stalled = waits && now-max(since, sh.answeredAt) >= stallAfter
		if waits {
			s.watchForStalls()
		}
		if sh.stalled {
			stalled = append(stalled, sh)
			if sh.stalledAt <= sh.answeredAt {
				sh.stalledAt = now
			}
		}
	}
	for _, sh := range stalled {
		s.countStalledWrites(sh)
	}
	s.countStalledCalls(stalled, renewalWork, now)
	s.countStalledCalls(stalled, readWork, now)
}

// waitingSince returns when the oldest write or call that waits for the shard began.
func (sh *shard) waitingSince() (since time.Duration, waits bool) {
	since = Never
	sh.eachQueue(func(q *writeQueue) { since = min(since, q.waitingSince()) })
	for _, t := range sh.tasks.items {
		if c, ok := t.(*call); ok {
			since = min(since, c.began)
		}
	}
	return since, since != Never
}

func (q *writeQueue) waitingSince() time.Duration {
	w, n := q.head, q.waitsAt
	switch {
	case w == nil:
		return Never
	case n != nil && w.link == nil && n.way().healthy():
		return Never - 1 // It is want of credit that holds this write back.
	}
	return w.began
}

func (s *Session) countStalledWrites(sh *shard) {
	held := &s.stalls.held[writeWork]
	sh.eachQueue(func(q *writeQueue) {
		for w := q.head; w != nil && *held < stallAllowance[writeWork]; w = w.next {
			*held += writeWeight(w.body)
		}
	})
}

// countStalledCalls gives one kind's allowance to the shortest backlogs of that kind
// first, or a dead shard's would end the few calls to a shard that is only slow.
func (s *Session) countStalledCalls(stalled []*shard, kind workKind, now time.Duration) {
	var backlogs [][]*call
	for _, sh := range stalled {
		backlogs = append(backlogs, sh.callsOf(kind))
	}
	slices.SortStableFunc(backlogs, func(a, b []*call) int { return len(a) - len(b) })
	// A look-up by prefix is one call to each shard, and counts once.
	counted := map[*api.Lookup]bool{}
	for _, c := range slices.Concat(backlogs...) {
		switch {
		case counted[c.lookup]:
		case c.choice != writerOnly && now-c.began < stallCheck: // A follower may be about to answer.
		case !s.stalls.take(c.weight()):
			c.cutShort()
		case c.lookup != nil:
			counted[c.lookup] = true
		}
	}
}

func (sh *shard) callsOf(kind workKind) (calls []*call) {
	for _, t := range sh.tasks.items {
		if c, ok := t.(*call); ok {
			if its, _ := c.weight(); its == kind {
				calls = append(calls, c)
			}
		}
	}
	return calls
}
