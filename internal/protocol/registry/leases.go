package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/hashtable"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// expiriesPerSweep bounds what one shard appends at a time. 100,000 leases take 25 sweeps.
const expiriesPerSweep = 4096

// Leases are a shard's timers. They run only on its writer. The other replicas keep the list up too,
// because building one for 100,000 leases would keep a new writer silent for long enough to be replaced.
type Leases struct {
	table    *Table
	proposed map[Key]proposal
	// arrived has when each registration that is not committed yet reached the writer.
	arrived map[record.Offset]time.Duration
	// room bounds the table. It is the table's alone, unless Machine.TakeUpLeases has made these.
	room *machine.Room

	// leases is in no particular order, and index finds an incarnation's place in it. Every sweep
	// visits them all, so they lie side by side in memory. They lie in blocks, since copying them all
	// into a larger array would make a turn long. spare has the unused places, the next one last.
	leases, spare []*lease
	index         hashtable.Table[int]

	doubt doubt
	// delayedBy is the latest reason for doubt.
	delayedBy api.HoldReason
	// warning is from the last look at every lease.
	warning warnings
	due     dueFlips
	// yielding is nil unless room has been short since the last sweep.
	yielding *heldLeases
	// voids is as in notes.go.
	voids uint64
}

type lease struct {
	*Registration
	// These are copies of the registration's, which follow keeps up. Every sweep and change
	// of writer reads them, and would otherwise wait for memory once for each lease.
	Incarnation           uint64
	linger                time.Duration
	Unheard, statesLinger bool
	service               *service
	timer
	// renewer is the tenant of the token that last renewed it, which needn't be its client's.
	// That is only assumed until renewedHere, since no writer passes it on.
	renewer     access.Tenant
	renewedHere bool
	// returned is set by a renewal, and cleared by a mark. So an unheard lease that has it is to be revived.
	returned bool
	// noted is set if it has been in a note since its last renewal.
	noted bool
	// among is how many instances of its service were serving when it was last heard.
	among uint32
	// markedEarlier is set if its silence is counted from a change of writer, though it had been marked well before.
	markedEarlier bool
	// flippedAt is when this replica applied its last mark or revival, or 0.
	flippedAt time.Duration
}

func newLease(reg *Registration, t timer, b silence.Basis) lease {
	t.silence.Basis, t.silence.Client = b, reg.client()
	l := lease{timer: t, renewer: reg.tenant}
	l.follow(reg)
	return l
}

// follow takes the latest form of the lease's registration.
func (t *lease) follow(reg *Registration) {
	t.Registration, t.Unheard, t.statesLinger = reg, reg.Unheard, reg.statesLinger
	t.Incarnation, t.linger = reg.Incarnation, reg.linger
}

func (r *Registration) client() silence.Client {
	return silence.Client{Tenant: r.tenant, ID: cmp.Or(r.OnBehalfOf, r.Holder)}
}

// advance moves the lease's deadlines as verdict.apply does. Until a lease that states
// a linger is marked, its expiry stays that long behind its lapse.
func (t *lease) advance(v *verdict, own api.HoldReason) (lapsing, expiring bool) {
	if lapsing, expiring = true, true; own != "" || !v.leavesAlone(&t.timer) {
		lapsing, expiring = v.apply(&t.timer, own)
	}
	if t.statesLinger && !t.Unheard {
		t.expiry.deadline = max(t.expiry.deadline, t.lapse.deadline+lingerTerm(t.linger))
	}
	return lapsing, expiring
}

// NewLeases lists a table's leases, and starts their timers.
func NewLeases(table *Table, now, doubtLimit time.Duration) *Leases {
	l := &Leases{
		table: table, proposed: map[Key]proposal{}, arrived: map[record.Offset]time.Duration{},
		leases: make([]*lease, 0, table.byAge.live),
	}
	l.index.Reserve(table.byAge.live)
	l.room = machine.NewRoom(api.MinShardStateBytes)
	l.room.Share(func() *fairshare.Account { return &table.used })
	for reg := range table.byAge.all {
		l.add(newLease(reg, startTimer(reg.TTL, reg.linger, now), silence.Guessed))
	}
	l.restart(now, doubtLimit)
	return l
}

// restart starts the timers of a writer that begins to serve, and keeps nothing but the list. It can't know
// when each lease was last renewed, so each gets its own full term, and at least
// the grace, until Adopt knows better. doubtLimit is the limit of doubt.go.
func (l *Leases) restart(now, doubtLimit time.Duration) {
	*l = Leases{
		table: l.table, proposed: l.proposed, arrived: l.arrived, room: l.room, leases: l.leases, spare: l.spare, index: l.index,
		doubt: doubt{limit: doubtLimit, judged: now}, warning: noWarning(),
	}
	clear(l.proposed)
	clear(l.arrived)
	for i := range l.leases {
		t := l.leases[i]
		client := t.silence.Client
		t.timer = startTimer(t.silence.TTL, t.linger, now)
		t.lapse.deadline = max(t.lapse.deadline, now+timing.Grace)
		t.expiry.deadline = t.lapse.deadline + lingerTerm(t.linger)
		if t.Unheard && t.statesLinger { // The mark proves that its TTL has passed.
			t.expiry.deadline = now + max(lingerTerm(t.linger), timing.Grace)
		}
		t.silence.Basis, t.silence.Client = silence.Guessed, client
		t.renewer, t.renewedHere, t.returned, t.among = client.Tenant, false, false, t.serving()
		isRecent := t.flippedAt > 0 && now-t.flippedAt <= renewalGap(t.silence.TTL) // The rest of its outage may be unmarked.
		t.markedEarlier, t.noted = t.Unheard && !isRecent, false
	}
	l.warning.all.anyGuessed = len(l.leases) > l.table.unheard
	l.warning.unflooded = l.warning.all
}

// serving returns how many instances of the lease's service take new work, counting this one as heard.
func (t *lease) serving() uint32 {
	if t.Unheard {
		return uint32(t.service.serving + 1)
	}
	return uint32(t.service.serving)
}

func (l *Leases) add(t lease) {
	t.service = l.table.services[t.Service]
	t.among = t.serving()
	i, _ := l.index.Put(t.Incarnation)
	*i = len(l.leases)
	if len(l.spare) == 0 {
		const largestBlock = 1024
		block := make([]lease, min(len(l.leases)/4+1, largestBlock))
		for i := range slices.Backward(block) {
			l.spare = append(l.spare, &block[i])
		}
	}
	place := l.spare[len(l.spare)-1]
	*place, l.spare, l.leases = t, l.spare[:len(l.spare)-1], append(l.leases, place)
}

func (l *Leases) remove(incarnation uint64) {
	i := l.index.Get(incarnation)
	if i == nil {
		return
	}
	last := len(l.leases) - 1
	*l.leases[*i] = *l.leases[last]
	*l.index.Get(l.leases[last].Incarnation) = *i
	*l.leases[last] = lease{}
	l.leases, l.spare = l.leases[:last], append(l.spare, l.leases[last])
	l.index.Delete(incarnation)
}

// find returns an incarnation's lease, or nil.
func (l *Leases) find(incarnation uint64) *lease {
	if i := l.index.Get(incarnation); i != nil {
		return l.leases[*i]
	}
	return nil
}

// Applied follows a record about reg that the table has just applied.
func (l *Leases) Applied(e record.Entry, reg *Registration, now time.Duration) {
	if l.proposed[reg.Key].offset == e.Offset {
		delete(l.proposed, reg.Key)
	}
	if e.Record.Kind() == record.Updated {
		if t := l.find(reg.Incarnation); t != nil {
			if t.Unheard != reg.Unheard {
				t.flippedAt = now
			}
			t.follow(reg)
			l.warning.note(t) // A revival that was slow to be committed may be late already.
		}
		return
	}
	l.remove(reg.follows)
	if e.Record.Kind() == record.Registered {
		t := newLease(reg, l.startTimerSince(reg, cmp.Or(l.arrived[e.Offset], now), now), silence.Registered)
		delete(l.arrived, e.Offset)
		l.add(t)
		l.warning.note(&t) // It may be late already.
	}
}

// startTimerSince starts a timer for a request that may have waited. The TTL runs from now, since
// the holder has been waiting too. Its silence runs from when it was heard, so that look-ups warn.
func (l *Leases) startTimerSince(reg *Registration, heard, now time.Duration) timer {
	t := startTimer(reg.TTL, reg.linger, now)
	t.silence.Heard, t.silence.CutOff = heard, now-heard
	if t.silence.CutOff > timing.LateAfter {
		l.delayedBy = api.HoldBacklog
	}
	return t
}

// ForgetProposals forgets the records that were not committed when an epoch was closed.
func (l *Leases) ForgetProposals() {
	clear(l.proposed)
	clear(l.arrived)
	l.yielding = nil
	l.room.ForgetProposals()
}

// Renew resets a lease's timer. Whatever it returns may be told to the holder
// only once the epoch is confirmed to have been open since. While a record that
// ends the lease is on its way, or it AwaitsRevival, the answer is RETRY. The timer is reset
// even so: that record may be dropped, and the next writer should know that the holder lives.
func (l *Leases) Renew(key Key, incarnation uint64, arrived, now time.Duration) api.Code {
	live := l.committed(key, incarnation)
	code := Check(live, incarnation)
	if code != api.Code_OK {
		return code
	}
	t := l.find(incarnation)
	if t.noted {
		t.noted, l.voids = false, l.voids+1
	}
	if t.silence.Basis != silence.Guessed {
		arrived = max(arrived, t.silence.Heard)
	}
	client := t.silence.Client
	t.timer, t.returned, t.among = l.startTimerSince(t.Registration, arrived, now), true, t.serving()
	t.silence.Basis, t.silence.Client = silence.Renewed, client
	if reg := l.proposedOr(live); Check(reg, incarnation) != api.Code_OK || reg.Unheard || t.Unheard {
		return api.Code_RETRY
	}
	return api.Code_OK
}

// HasOtherTTL reports whether a renewal states a TTL that is not that of its live lease.
func (l *Leases) HasOtherTTL(key Key, r *api.Renew) bool {
	if r.TtlMs == 0 {
		return false
	}
	live := l.committed(key, r.Incarnation)
	return Check(live, r.Incarnation) == api.Code_OK && live.TTL.Milliseconds() != int64(r.TtlMs)
}

// committed is table.Get for a key that probably has this incarnation. The table's search would miss the cache a dozen times.
func (l *Leases) committed(key Key, incarnation uint64) *Registration {
	if t := l.find(incarnation); t != nil && t.Key == key && !l.table.bypassed {
		return t.Registration
	}
	return l.table.Get(key)
}

// proposedOr is current, for a key whose committed registration is at hand.
func (l *Leases) proposedOr(committed *Registration) *Registration {
	if p, ok := l.proposed[committed.Key]; ok {
		return p.live
	}
	return committed
}

// RenewedBy notes the tenant of the token whose renewal Renew has just taken.
func (l *Leases) RenewedBy(incarnation uint64, tenant access.Tenant) {
	t := l.find(incarnation)
	t.renewer, t.renewedHere = tenant, true
}

// Sweep accounts for the time since the last sweep, given the writer's reason to doubt that any
// holder can reach it, if it has one. It returns the expiry of each lease that the evidence
// proves to have run out, which the caller must append at offset and the offsets after it.
// NextFlip then returns the marks and revivals that are due.
func (l *Leases) Sweep(now time.Duration, reason api.HoldReason, e *Evidence, offset record.Offset) (expiries []Expiry) {
	v := l.judge(now, reason)
	l.warning, l.due, l.yielding = noWarning(), dueFlips{}, nil
	l.prefetchFirst()
	for i := range l.leases {
		t := l.leases[i]
		l.prefetchAhead(i)
		own := e.reasonToHold(t, now)
		lapsing, expiring := t.advance(&v, own)
		l.warning.note(t)
		l.noteHold(t, own, now)
		switch {
		case expiring && e.provesSilent(t, t.expiry.deadline, now):
			if now-t.expiry.deadline < min(e.HandshakeLag, timing.LongestLag) {
				continue // Its renewal may be behind that handshake. The next sweeps expire it, or hold it.
			}
			// A record that ends or replaces the lease may be on its way already.
			if reg := l.current(t.Key); Check(reg, t.Incarnation) == api.Code_OK && len(expiries) < expiriesPerSweep {
				expiries = append(expiries, Expiry{t.Service, l.end(record.Expired, reg, offset)})
				offset++
			}
		case t.Unheard && t.returned, !t.Unheard && lapsing && e.provesSilent(t, t.lapse.deadline, now):
			l.due.add(t)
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

// Silences implements silence.Shard.
func (l *Leases) Silences(visit func(*silence.Lease)) {
	l.prefetchFirst()
	for i := range l.leases {
		l.prefetchAhead(i)
		visit(&l.leases[i].silence)
	}
}

// Hearing implements silence.Shard.
func (l *Leases) Hearing() bool { return l.doubt.reason == "" }

// Len returns the number of leases.
func (l *Leases) Len() int { return len(l.leases) }

// Unheard returns how many of them are marked.
func (l *Leases) Unheard() int { return l.table.unheard }
