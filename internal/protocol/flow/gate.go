package flow

import (
	"slices"
	"sort"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A grant is for at least leastGrant if the client wants that much, so that it is worth its two messages.
const leastGrant, mostGrant = 8 << 10, 1 << 20

// A Gate says whether a node rations appends, and whose turn it is. The zero Gate is open.
type Gate struct {
	// spell counts the times that rationing has begun.
	spell     uint64
	rationing bool
	// lateFor is how long the delay has been long enough to begin, and idleFor how long nobody has waited.
	lateFor, idleFor time.Duration
	// accepted is a delay that rationing has failed to shorten, such as a longer route's.
	// futileFor is how long it has been failing.
	accepted, futileFor time.Duration

	// taken has the cost of the appends that have arrived, and unpaid that of those which had no credit.
	taken, unpaid Recent
	// followed has that of the records from other writers.
	followed Recent
	// carried is what was taken when the delay was last short.
	carried Recent
	rate    rate
	// saved is the cost that may be granted now. A large grant overdraws it.
	saved     float64
	grantedAt time.Duration

	// lines has one for each tenant that waits, and waiting counts the wants in them.
	lines   []*line
	waiting int
}

// A Want is one session's place in line.
type Want struct {
	Least, Most int
	// Grant is called when it leaves the line, unless it is withdrawn.
	Grant func(cost int)

	line *line
	// due is the line's round in which it would be served if all wants were granted a byte at a time.
	due int
}

// Waiting reports whether the want is in line.
func (w *Want) Waiting() bool { return w.line != nil }

// A line has a tenant's wants, in the order of fair queueing by bytes: a small append doesn't wait
// for a whole batch of every other session. The tenant that has been granted least goes next, so
// one with many sessions gets no more than another.
type line struct {
	tenant  access.Tenant
	wants   []*Want
	granted int
	// round is how much each want would have been granted, had they shared every grant equally.
	round int
}

// Rationing reports whether clients need credit.
func (g *Gate) Rationing() bool { return g.rationing }

// Spell tells the present spell of rationing from earlier ones. It is never 0 during one.
func (g *Gate) Spell() uint64 { return g.spell }

// BeginNewSpell has the rationing that is left count as another spell.
func (g *Gate) BeginNewSpell() { g.spell++ }

// IsPressed reports whether it rations, and clients have just had to wait for that. A spell outlasts its overload by a while.
func (g *Gate) IsPressed() bool { return g.rationing && g.idleFor < timing.Sweep }

// IsFutile reports whether deep cuts have yet to shorten the delay, so that it may have another cause.
func (g *Gate) IsFutile() bool { return g.futileFor > 0 }

// Accepted returns how much of the delay is put down to such a cause.
func (g *Gate) Accepted() time.Duration { return g.accepted }

// Rate returns the cost a second that is granted while rationing.
func (g *Gate) Rate() float64 { return g.rate.now }

// Took notes that an append has arrived. ignoresCredit says that its client should have waited.
func (g *Gate) Took(cost int, ignoresCredit bool) {
	g.taken.Add(cost)
	if ignoresCredit {
		g.unpaid.Add(cost)
	}
}

// Followed notes records of this cost that have come from other writers.
func (g *Gate) Followed(cost int) { g.followed.Add(cost) }

// Ration begins a spell, if there is none.
func (g *Gate) Ration(now time.Duration) {
	if g.idleFor = 0; g.rationing {
		return
	}
	g.spell++
	g.rationing, g.saved, g.grantedAt, g.carried = true, 0, now, g.taken
	start := max(perSecond(g.taken), leastRate)
	g.rate = rate{steady: start, now: start}
}

func perSecond(m Recent) float64 { return float64(m) / timing.IntakeMemory.Seconds() }

// Tick lets a step of time pass, in which work has waited in queues for delay.
func (g *Gate) Tick(now, step, delay time.Duration) {
	g.taken.Fade(step, timing.IntakeMemory)
	g.unpaid.Fade(step, timing.IntakeMemory)
	g.followed.Fade(step, timing.IntakeMemory)
	g.accepted = min(g.accepted, delay)
	delay -= g.accepted

	if g.lateFor += step; delay < timing.RationAtDelay {
		g.lateFor = 0
	}
	if g.lateFor >= timing.RationAfter && perSecond(g.taken) > leastRate {
		g.Ration(now)
	}
	if !g.rationing {
		return
	}
	binding := g.waiting > 0 && g.saved <= 0
	target := g.target()
	g.rate.adjust(step, delay, target, binding)
	g.acceptLastingDelay(step, delay > target, delay)
	if g.idleFor += step; binding || delay > target {
		g.idleFor = 0
	}
	g.rationing = g.idleFor < timing.RationFor
}

// target returns the delay to aim at. Nodes share their queues, so with one target any split of
// the capacity would last. A node that takes less than the writers whom it follows puts up with more delay.
func (g *Gate) target() time.Duration {
	const least, most = 0.7, 3
	return time.Duration(float64(timing.TargetDelay) * min(max(g.shortfall(), least), most))
}

// shortfall returns how many times as much the other writers take. Each record has two followers.
func (g *Gate) shortfall() float64 { return float64(g.followed/2+1) / float64(g.taken+1) }

// acceptLastingDelay gives up on a delay that stays though few appends are taken. They are not its cause.
func (g *Gate) acceptLastingDelay(step time.Duration, late bool, delay time.Duration) {
	if !late {
		g.carried = g.taken
	}
	few := g.taken < g.carried/3 || g.rate.now == leastRate
	if g.futileFor += step; !late || !few {
		g.futileFor = 0
	}
	if g.futileFor >= timing.FutileRationing {
		g.accepted, g.futileFor = g.accepted+delay, 0
	}
}

// Join puts a want in line. The gate must be rationing.
func (g *Gate) Join(tenant access.Tenant, w *Want) {
	i := slices.IndexFunc(g.lines, func(l *line) bool { return l.tenant == tenant })
	if i < 0 {
		l := &line{tenant: tenant}
		if len(g.lines) > 0 {
			l.granted = g.next().granted
		}
		i, g.lines = len(g.lines), append(g.lines, l)
	}
	w.line = g.lines[i]
	w.due = w.line.round + max(w.Least, leastGrant)
	place := sort.Search(len(w.line.wants), func(i int) bool { return w.line.wants[i].due > w.due })
	w.line.wants = slices.Insert(w.line.wants, place, w)
	g.waiting++
}

// Withdraw takes a want out of line, if it is in one.
func (g *Gate) Withdraw(w *Want) {
	l := w.line
	if l == nil {
		return
	}
	if i := slices.Index(l.wants, w); i == 0 {
		l.wants[0], l.wants = nil, l.wants[1:]
	} else {
		l.wants = slices.Delete(l.wants, i, i+1)
	}
	if len(l.wants) == 0 {
		g.lines = slices.DeleteFunc(g.lines, func(other *line) bool { return other == l })
	}
	w.line = nil
	g.waiting--
}

func (g *Gate) next() *line {
	return slices.MinFunc(g.lines, func(a, b *line) int { return a.granted - b.granted })
}

// Waiting returns how many wants are in line.
func (g *Gate) Waiting() int { return g.waiting }

// Serve grants what has been earned since it was last called.
func (g *Gate) Serve(now time.Duration) {
	// Clients that know nothing of credit could keep the delay long, and leave the others only leastRate.
	rate := max(g.rate.now, perSecond(g.unpaid)/4)
	g.saved = min(g.saved+rate*(now-g.grantedAt).Seconds(), rate*timing.GrantBurst.Seconds())
	g.grantedAt = now
	for g.waiting > 0 && g.saved > 0 {
		l := g.next()
		w := l.wants[0]
		share := min(max(int(rate*timing.GrantSpan.Seconds())/g.waiting, leastGrant), mostGrant)
		cost := max(min(share, w.Most), w.Least)
		l.round += cost / len(l.wants)
		g.Withdraw(w)
		g.saved, l.granted = g.saved-float64(cost), l.granted+cost
		w.Grant(cost)
	}
}
