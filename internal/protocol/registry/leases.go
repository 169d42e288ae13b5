package registry

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// expiriesPerSweep bounds what one shard appends at a time. A full shard's leases take 16 sweeps.
const expiriesPerSweep = 4096

// Leases are a shard's timers, which its writer keeps for as long as it stays the writer.
type Leases struct {
	table    *Table
	proposed map[Key]proposal
	claims   map[Key]claim
	// overwrites has the latest updates and saved cursors. See overwrites.go.
	overwrites overwrites
	// arrived has when each registration that is not committed yet reached the writer.
	arrived map[record.Offset]time.Duration
	// projected is the room that the table will use. See room.go.
	projected projection

	// leases is in no particular order, and index finds an incarnation's place in it. Every sweep
	// visits them all, so they lie side by side in memory.
	leases []lease
	index  map[uint64]int

	doubt doubt
	// delayedBy is the latest reason for doubt.
	delayedBy api.HoldReason
	// warning is from the last look at every lease.
	warning warning
}

type lease struct {
	*Registration
	timer
	basis  basis
	client client
	// renewer is the family of the token that last renewed it, which needn't be its client's.
	// That is only assumed until renewedHere, since no writer passes it on.
	renewer     access.Tenant
	renewedHere bool
}

func newLease(reg *Registration, t timer, b basis) lease {
	return lease{Registration: reg, timer: t, basis: b, renewer: reg.family, client: client{reg.family, cmp.Or(reg.OnBehalfOf, reg.Holder)}}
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
		table: table, doubt: doubt{limit: doubtLimit, judged: now},
		proposed: map[Key]proposal{}, claims: map[Key]claim{}, arrived: map[record.Offset]time.Duration{},
		leases: make([]lease, 0, table.byAge.live), index: make(map[uint64]int, table.byAge.live),
	}
	for reg := range table.byAge.all {
		t := startTimer(reg.TTL, now)
		t.deadline = max(t.deadline, now+timing.Grace)
		l.add(newLease(reg, t, guessed))
	}
	l.warning = noWarning()
	l.warning.anyGuessed = len(l.leases) > 0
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
		t := newLease(reg, l.startTimerSince(reg.TTL, cmp.Or(l.arrived[e.Offset], now), now), registered)
		delete(l.arrived, e.Offset)
		l.add(t)
		l.warning.note(&t) // It may be late already.
	}
}

// startTimerSince starts a timer for a request that may have waited. The TTL runs from now, since
// the holder has been waiting too. Its silence runs from when it was heard, so that look-ups warn.
func (l *Leases) startTimerSince(ttl, heard, now time.Duration) timer {
	t := startTimer(ttl, now)
	t.heard, t.cutOff = heard, now-heard
	if t.cutOff > timing.LateAfter {
		l.delayedBy = api.HoldBacklog
	}
	return t
}

// ForgetProposals forgets the records that were not committed when an epoch was closed.
func (l *Leases) ForgetProposals() {
	clear(l.proposed)
	clear(l.arrived)
	l.projected = projection{}
}

// Renew resets a lease's timer. Whatever it returns may be told to the holder
// only once the epoch is confirmed to have been open since. While a record that
// ends the lease is on its way, the answer is RETRY. The timer is reset even so:
// that record may be dropped, and the next writer should know that the holder lives.
func (l *Leases) Renew(key Key, incarnation uint64, arrived, now time.Duration) api.Code {
	code := Check(l.table.Get(key), incarnation)
	if code != api.Code_OK {
		return code
	}
	t := &l.leases[l.index[incarnation]]
	if t.basis != guessed {
		arrived = max(arrived, t.heard)
	}
	t.timer, t.basis = l.startTimerSince(t.ttl, arrived, now), renewed
	if Check(l.current(key), incarnation) != api.Code_OK {
		return api.Code_RETRY
	}
	return api.Code_OK
}

// RenewedBy notes the family of the token whose renewal Renew has just taken.
func (l *Leases) RenewedBy(incarnation uint64, family access.Tenant) {
	t := &l.leases[l.index[incarnation]]
	t.renewer, t.renewedHere = family, true
}

// Sweep accounts for the time since the last sweep, given the writer's reason to doubt that any
// holder can reach it, if it has one. It returns the expiry of each lease that the evidence
// proves to have run out, which the caller must append at offset and the offsets after it.
func (l *Leases) Sweep(now time.Duration, reason api.HoldReason, e *Evidence, offset record.Offset) (expiries []Expiry) {
	maps.DeleteFunc(l.claims, func(_ Key, c claim) bool { return now >= c.until })
	v := l.judge(now, reason)
	l.warning = noWarning()
	for i := range l.leases {
		t := &l.leases[i]
		own := e.reasonToHold(t, now)
		running := v.apply(&t.timer, own)
		l.warning.note(t)
		// A brief hold is not worth a warning, unless the lease is past its TTL already.
		if own != "" && (t.heldLately > timing.LongestGap || own == api.HoldMassSilence && t.age(now) > t.ttl) {
			l.warning.holding, l.delayedBy = own, own
		}
		if !running || !e.provesSilent(t, now) || len(expiries) == expiriesPerSweep {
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
	// The moment between two epochs explains no lateness, so it must not hide what does.
	if v.reason != api.HoldNoQuorum || l.doubt.lasted > timing.LongestGap || l.delayedBy == "" {
		l.delayedBy = cmp.Or(v.reason, l.delayedBy)
	}
	return v
}

// HandOver returns the timers for the next epoch's writer, given the node's reason for doubt.
// A quorum that the last sweep missed is still missing. No renewal may be acknowledged afterwards.
func (l *Leases) HandOver(now time.Duration, reason api.HoldReason) peer.Timers {
	if l.doubt.reason == api.HoldNoQuorum {
		reason = api.HoldNoQuorum
	}
	// Any doubt or hold ends here, with its grace, since the next writer may not share it.
	untilNow, ending := l.judge(now, reason), l.judge(now, "")
	timers := peer.Timers{DelayedBy: string(l.delayedBy), Leases: make([]peer.Timer, 0, len(l.leases))}
	for i := range l.leases {
		t := &l.leases[i]
		untilNow.apply(&t.timer, "")
		ending.apply(&t.timer, "")
		timers.Leases = append(timers.Leases, peer.Timer{Incarnation: t.Incarnation, Left: t.deadline - now, Silence: peer.Silence{
			Length: now - t.heard, Held: t.held, Graced: t.graced, CutOff: t.cutOff,
			NeverRenewed: t.basis == registered, Guessed: t.basis == guessed, InCrowd: t.inCrowd,
		}})
	}
	return timers
}

// Adopt replaces guesses by the timers of the epoch just before this one, so
// that deploys and rebalancing don't keep the dead alive. They are not padded
// again: the TTL's padding covers any series of clocks.
//
// Unless they are known to be fresh, they may have been any time on their way. They still
// bound the deadlines, but how long each lease has been silent remains a guess.
func (l *Leases) Adopt(timers peer.Timers, now time.Duration, fresh bool) {
	l.delayedBy = cmp.Or(api.HoldReason(timers.DelayedBy), l.delayedBy)
	for _, handed := range timers.Leases {
		if i, ok := l.index[handed.Incarnation]; ok && l.leases[i].basis == guessed {
			l.leases[i].adopt(handed, now, fresh)
		}
	}
	l.warning.lateAt, l.warning.promisedBy, l.warning.anyGuessed = never, never, false
	for i := range l.leases {
		l.warning.note(&l.leases[i])
	}
}

func (t *lease) adopt(handed peer.Timer, now time.Duration, fresh bool) {
	silence := handed.Silence
	t.deadline, t.heard = min(t.deadline, now+handed.Left), now-silence.Length
	t.held, t.graced, t.cutOff, t.inCrowd = max(t.held, silence.Held), silence.Graced, silence.CutOff, t.inCrowd || silence.InCrowd
	switch {
	case !fresh || silence.Guessed:
	case silence.NeverRenewed:
		t.basis = registered
	default:
		t.basis = renewed
	}
}

// Len returns the number of leases.
func (l *Leases) Len() int { return len(l.leases) }
