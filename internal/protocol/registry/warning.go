package registry

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const never = time.Duration(math.MaxInt64)

// A warning sums up how overdue a shard's leases may be. It goes by the leases that are
// listed as heard, and not by what has delayed them, so that no cause of delay can go unreported.
type warning struct {
	// lateAt is when the first lease is late, unless it is renewed or gone by then, and
	// excused is whether a doubt has moved that lease's deadline.
	lateAt  time.Duration
	excused bool
	// promisedBy is when the first lease is promised to be gone. For a long one, that is before lateAt.
	promisedBy time.Duration
	// anyGuessed is set if some lease may have been silent for any time before this writer began.
	anyGuessed bool
	// behind is set if some lease is held because the writer is behind on its tenant.
	behind bool
}

// warnings keep the leases that their own tenant's flood has held from putting a warning on other services.
type warnings struct {
	// all is for every lease. unflooded leaves those out, and flooded has their services.
	all, unflooded warning
	flooded        peer.Services
	// suspicion is why some lease is held on a guess, if one is. No answer warns of that, since it delays no mark.
	suspicion api.HoldReason
}

func noWarning() warnings {
	none := warning{lateAt: never, promisedBy: never}
	return warnings{all: none, unflooded: none}
}

func (ws *warnings) note(t *lease) {
	if ws.all.note(t); t.flooded {
		ws.flooded = ws.flooded.Add(peer.Span{Tenant: t.tenant, First: t.Service, Last: t.Service})
	} else {
		ws.unflooded.note(t)
	}
}

// forgetTimes undoes note, but for the services.
func (ws *warnings) forgetTimes() {
	for _, w := range []*warning{&ws.all, &ws.unflooded} {
		w.lateAt, w.promisedBy, w.anyGuessed = never, never, false
	}
}

func (w *warning) note(t *lease) {
	if t.Unheard {
		return
	}
	w.promisedBy = min(w.promisedBy, t.silence.Heard+t.silence.TTL+timing.GoneAfter)
	w.anyGuessed = w.anyGuessed || t.silence.Basis == silence.Guessed
	if at := t.lateAt(); at < w.lateAt && t.silence.Basis != silence.Guessed {
		w.lateAt, w.excused = at, t.lapse.deadline > at-timing.LateAfter
	}
}

// noteHold takes the reason to hold one lease. A brief hold is not worth telling, unless the lease is past its TTL already.
func (l *Leases) noteHold(t *lease, own api.HoldReason, now time.Duration) {
	long := t.expiry.stopped > timing.LongestGap
	switch {
	case own == api.HoldOverloaded && long:
		l.warning.all.behind, l.delayedBy = true, own
	case own.IsGuess() && long, own == api.HoldMassSilence && t.silence.Age(now) > t.silence.TTL:
		l.warning.suspicion = own
	}
}

// Suspicion says why the last sweep put off some lease's expiry on a guess, or is empty.
func (l *Leases) Suspicion() api.HoldReason { return l.warning.suspicion }

// Held says why the shard may list dead instances as heard, or is empty. That is so
// during a doubt, and whenever a lease that is listed may be late.
func (l *Leases) Held(now time.Duration) api.HoldReason { return l.held(l.warning.all, now) }

// HeldOnly returns the services that Held is about, or none if it is about all. Later sweeps leave the result as it is.
func (l *Leases) HeldOnly(now time.Duration) peer.Services {
	if l.held(l.warning.unflooded, now) != "" {
		return nil
	}
	return slices.Clone(l.warning.flooded)
}

func (l *Leases) held(w warning, now time.Duration) api.HoldReason {
	switch {
	case len(l.leases) == 0:
		return ""
	case now-l.doubt.judged > timing.LongestGap:
		return api.HoldPaused // The next sweep will find that out.
	case l.doubt.lasted > timing.LongestGap:
		return l.doubt.reason
	case w.behind:
		return api.HoldOverloaded
	case now > w.lateAt && w.excused:
		return cmp.Or(l.delayedBy, api.HoldBacklog)
	case now > w.lateAt:
		return api.HoldBacklog
	case w.anyGuessed:
		return api.HoldNewWriter
	case now > w.promisedBy:
		return api.HoldClockMargin
	}
	return ""
}
