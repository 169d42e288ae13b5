package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// expiriesPerSweep bounds what one shard appends at a time.
const expiriesPerSweep = 512

// Leases are a shard's timers, which its writer keeps for as long as it stays the writer.
type Leases struct {
	table    *Table
	proposed map[Key]proposal
	// projected is the room that the table will use. See room.go.
	projected projection

	// leases is in no particular order, and index finds an incarnation's place in it. Every sweep
	// visits them all, so they lie side by side in memory.
	leases []lease
	index  map[uint64]int

	doubt doubt
	// delayedBy is the latest reason for doubt, and anyLate is whether a lease that
	// had outlived its term was still listed at the last sweep.
	delayedBy api.HoldReason
	anyLate   bool
}

type lease struct {
	*Registration
	timer
	basis basis
}

// A basis says what a lease's timer was started by.
type basis uint8

const (
	registered basis = iota
	renewed
	// guessed means that this writer doesn't know when the lease was last renewed.
	guessed
)

// NewLeases starts the timers of a writer that begins to serve. It can't know
// when each lease was last renewed, so each gets its own full term, and at least
// the grace, until Adopt knows better. doubtLimit is the limit of doubt.go.
func NewLeases(table *Table, now, doubtLimit time.Duration) *Leases {
	l := &Leases{
		table: table, proposed: map[Key]proposal{}, doubt: doubt{limit: doubtLimit, judged: now},
		leases: make([]lease, 0, table.byAge.live), index: make(map[uint64]int, table.byAge.live),
	}
	for reg := range table.byAge.all {
		t := startTimer(reg.TTL, now)
		t.deadline = max(t.deadline, now+timing.Grace)
		l.add(lease{reg, t, guessed})
	}
	return l
}

func (l *Leases) add(t lease) {
	l.index[t.Incarnation] = len(l.leases)
	l.leases = append(l.leases, t)
}

func (l *Leases) remove(incarnation uint64) {
	i, ok := l.index[incarnation]
	if !ok {
		return
	}
	last := len(l.leases) - 1
	l.leases[i] = l.leases[last]
	l.index[l.leases[i].Incarnation] = i
	l.leases = slices.Delete(l.leases, last, last+1)
	delete(l.index, incarnation)
}

// Applied follows a record about reg that the table has just applied.
func (l *Leases) Applied(e record.Entry, reg *Registration, now time.Duration) {
	if l.proposed[reg.Key].offset == e.Offset {
		delete(l.proposed, reg.Key)
	}
	if e.Record.Kind() == record.Updated {
		return
	}
	l.remove(reg.follows)
	if e.Record.Kind() == record.Registered {
		l.add(lease{reg, startTimer(reg.TTL, now), registered})
	}
}

// ForgetProposals forgets the records that were not committed when an epoch was closed.
func (l *Leases) ForgetProposals() {
	clear(l.proposed)
	l.projected = projection{}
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
	t := &l.leases[l.index[incarnation]]
	t.timer, t.basis = startTimer(t.ttl, now), renewed
	if Check(l.current(key), incarnation) != api.Code_OK {
		return api.Code_RETRY
	}
	return api.Code_OK
}

// Sweep accounts for the time since the last sweep, given the writer's reason to doubt
// that holders can reach it, if it has one. It returns the expiry of each lease that has
// run out, which the caller must append at offset and the offsets after it.
func (l *Leases) Sweep(now time.Duration, reason api.HoldReason, offset record.Offset) (expiries []Expiry) {
	v := l.judge(now, reason)
	l.anyLate = false
	for i := range l.leases {
		t := &l.leases[i]
		if !v.apply(&t.timer) || len(expiries) == expiriesPerSweep {
			l.anyLate = l.anyLate || t.late(now)
			continue
		}
		// A record that ends or replaces the lease may be on its way already.
		if reg := l.current(t.Key); Check(reg, t.Incarnation) == api.Code_OK {
			expiries = append(expiries, Expiry{t.Service, l.end(record.Expired, reg, offset)})
			offset++
		}
	}
	return expiries
}

// An Expiry is the record that ends a lease of a service.
type Expiry struct {
	Service string
	Change
}

func (l *Leases) judge(now time.Duration, reason api.HoldReason) verdict {
	v := l.doubt.judge(now, reason)
	l.delayedBy = cmp.Or(v.reason, l.delayedBy)
	return v
}

// Held says why the shard may list instances that are dead, or is empty. That is so
// during a doubt, and afterwards until every lease that it kept is renewed or expired.
func (l *Leases) Held(now time.Duration) api.HoldReason {
	switch {
	case len(l.leases) == 0:
		return ""
	case now-l.doubt.judged > timing.LongestGap:
		return api.HoldPaused // The next sweep will find that out.
	case l.doubt.lasted > timing.LongestGap || l.anyLate:
		return l.delayedBy
	}
	return ""
}

// HandOver returns the timers for the next epoch's writer, given the node's reason for doubt.
// A quorum that the last sweep missed is still missing. No renewal may be acknowledged afterwards.
func (l *Leases) HandOver(now time.Duration, reason api.HoldReason) peer.Timers {
	if l.doubt.reason == api.HoldNoQuorum {
		reason = api.HoldNoQuorum
	}
	// Any doubt ends here, with its grace, since the next writer may not share it.
	untilNow, ending := l.judge(now, reason), l.judge(now, "")
	timers := peer.Timers{DelayedBy: string(l.delayedBy), Leases: make([]peer.Timer, 0, len(l.leases))}
	for i := range l.leases {
		t := &l.leases[i]
		untilNow.apply(&t.timer)
		ending.apply(&t.timer)
		timers.Leases = append(timers.Leases, peer.Timer{Incarnation: t.Incarnation, Left: t.deadline - now, Silence: peer.Silence{
			Length: now - t.heard, Excused: t.excused, Graced: t.graced, CutOff: t.cutOff, NeverRenewed: t.basis == registered,
		}})
	}
	return timers
}

// Adopt replaces guesses by the timers of the epoch just before this one, so
// that deploys and rebalancing don't keep the dead alive. They are not padded
// again: the TTL's padding covers any series of clocks.
func (l *Leases) Adopt(timers peer.Timers, now time.Duration) {
	l.delayedBy = cmp.Or(api.HoldReason(timers.DelayedBy), l.delayedBy)
	for _, handed := range timers.Leases {
		i, ok := l.index[handed.Incarnation]
		if !ok || l.leases[i].basis != guessed {
			continue
		}
		t := &l.leases[i]
		t.deadline, t.basis = min(t.deadline, now+handed.Left), renewed
		silence := handed.Silence
		t.heard, t.excused, t.graced, t.cutOff = now-silence.Length, silence.Excused, silence.Graced, silence.CutOff
		if silence.NeverRenewed {
			t.basis = registered
		}
		l.anyLate = l.anyLate || t.late(now)
	}
}

// Len returns the number of leases.
func (l *Leases) Len() int { return len(l.leases) }
