package registry

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// expiriesPerSweep bounds what one shard appends at a time.
const expiriesPerSweep = 512

// Leases are a shard's timers, which its writer keeps for one epoch.
type Leases struct {
	table    *Table
	proposed map[Key]proposal
	// projected is the room that the table will use. See room.go.
	projected projection

	clock leaseClock
	byKey map[Key]*lease
	queue leaseQueue
	// renewedAt is the last renewal of any lease, and heldUntil the end of a hold
	// that came with a handover. Both are on the lease clock.
	renewedAt, heldUntil time.Duration
}

type lease struct {
	*Registration
	// deadline is on the lease clock. wake orders the queue, and is not moved by
	// a renewal, which therefore costs one assignment.
	deadline, wake time.Duration
	index          int
	// guessed means that deadline is a full TTL given for want of knowing better.
	guessed bool
}

// NewLeases starts the timers of a writer that begins to serve. It can't know
// when each lease was last renewed, so each gets its own full term, and at least
// the grace, until Adopt knows better.
func NewLeases(table *Table, now time.Duration) *Leases {
	l := &Leases{table: table, proposed: map[Key]proposal{}, byKey: map[Key]*lease{}, clock: leaseClock{lastRead: now}}
	for reg := range table.all {
		t := l.start(reg, now)
		t.deadline, t.guessed = max(t.deadline, grace), true
	}
	return l
}

// after returns a deadline that is at least d away. The lease clock was last
// advanced a little while ago, and may yet count that while.
func (l *Leases) after(d, now time.Duration) time.Duration {
	return l.clock.now + min(now-l.clock.lastRead, longestStep) + d
}

// term returns how long a renewal keeps a lease. A holder that can't reach the
// writer needs about a second to go round by another node, which a short TTL
// doesn't leave it. Such leases get a little more.
func term(ttl time.Duration) time.Duration {
	const extra, short = 700 * time.Millisecond, 2500 * time.Millisecond
	return host.Padded(max(ttl, min(ttl+extra, short)))
}

func (l *Leases) start(reg *Registration, now time.Duration) *lease {
	t := &lease{Registration: reg, deadline: l.after(term(reg.TTL), now)}
	t.wake = t.deadline
	l.byKey[reg.Key] = t
	heap.Push(&l.queue, t)
	return t
}

// Applied follows a record about reg that the table has just applied.
func (l *Leases) Applied(e record.Entry, reg *Registration, now time.Duration) {
	if l.proposed[reg.Key].offset == e.Offset {
		delete(l.proposed, reg.Key)
	}
	if e.Record.Kind() == record.Updated {
		return
	}
	if old := l.byKey[reg.Key]; old != nil {
		heap.Remove(&l.queue, old.index)
		delete(l.byKey, reg.Key)
	}
	if e.Record.Kind() == record.Registered {
		l.start(reg, now)
	}
}

// Renew resets a lease's timer. Whatever it returns may be told to the holder
// only once the epoch is confirmed to have been open since. While a record that
// ends the lease is on its way, the answer is RETRY. The timer is reset even so:
// that record may be dropped, and the next writer should know that the holder lives.
func (l *Leases) Renew(key Key, incarnation uint64, now time.Duration) api.Code {
	code := Check(l.table.Get(key), incarnation)
	if code != api.Code_OK {
		return code
	}
	t := l.byKey[key]
	t.deadline, t.guessed = l.after(term(t.TTL), now), false
	l.renewedAt = l.clock.now
	if Check(l.current(key), incarnation) != api.Code_OK {
		return api.Code_RETRY
	}
	return api.Code_OK
}

// Advance moves the lease clock, and reports whether it was running. inTouch
// says that the writer is where holders can reach it, and has its quorum.
func (l *Leases) Advance(now time.Duration, inTouch bool) bool { return l.clock.advance(now, inTouch) }

// Due reports whether Expire has anything to look at.
func (l *Leases) Due() bool {
	return len(l.queue) > 0 && l.queue[0].wake <= l.clock.now && l.clock.calmAt <= l.clock.now
}

// Expire passes propose the record for each lease that has run out, to be
// appended at offset and those after it. With hold, leases get holdTTLs more.
func (l *Leases) Expire(offset record.Offset, hold bool, propose func(service string, c Change)) {
	now := l.clock.now
	hold = hold || now < l.heldUntil
	for end := offset + expiriesPerSweep; l.Due() && offset < end; {
		t := l.queue[0]
		switch reg := l.current(t.Key); {
		case t.deadline > now:
			t.wake = t.deadline
		case hold && now < t.deadline+holdTTLs*t.TTL, Check(reg, t.Incarnation) != api.Code_OK:
			t.wake = now + recheckAfter
		default:
			propose(t.Service, l.end(record.Expired, reg, offset))
			offset, t.wake = offset+1, now+recheckAfter
		}
		heap.Fix(&l.queue, 0)
	}
}

// Timers returns what is left of each lease and of the grace, for the next
// epoch's writer. No renewal may be acknowledged afterwards.
func (l *Leases) Timers() peer.Timers {
	timers := peer.Timers{Leases: make([]peer.Timer, 0, len(l.queue)), Grace: l.clock.calmAt - l.clock.now}
	for _, t := range l.queue {
		// An overdue lease has less than nothing left, or each handover would start its hold afresh.
		timers.Leases = append(timers.Leases, peer.Timer{Incarnation: t.Incarnation, Left: t.deadline - l.clock.now})
	}
	return timers
}

// Adopt replaces guesses by the timers of the epoch just before this one, so
// that deploys and rebalancing don't keep the dead alive. They are not padded
// again: the TTL's padding covers any series of clocks.
func (l *Leases) Adopt(timers peer.Timers, now time.Duration) {
	l.clock.calmAt = max(l.clock.calmAt, l.clock.now+timers.Grace)
	if timers.Held {
		l.heldUntil = l.clock.now + grace
	}
	left := make(map[uint64]time.Duration, len(timers.Leases))
	for _, t := range timers.Leases {
		left[t.Incarnation] = t.Left
	}
	for _, t := range l.queue {
		if d, ok := left[t.Incarnation]; ok && t.guessed {
			t.deadline, t.guessed = min(t.deadline, l.after(d, now)), false
			t.wake = t.deadline
		}
	}
	heap.Init(&l.queue)
}

// Len returns the number of leases.
func (l *Leases) Len() int { return len(l.queue) }

// leaseQueue is a heap.Interface, the next lease to wake first.
type leaseQueue []*lease

func (q leaseQueue) Len() int { return len(q) }

func (q leaseQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].wake, q[j].wake), cmp.Compare(q[i].Incarnation, q[j].Incarnation)) < 0
}

func (q leaseQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *leaseQueue) Push(x any) {
	x.(*lease).index = len(*q)
	*q = append(*q, x.(*lease))
}

func (q *leaseQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}
