package registry

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A writer that is new to a tenant has yet to learn how many of its clients are usually silent,
// so the first ten that are abandoned would pass for a crowd. But an outage silences all of its
// clients at one moment, and abandonment goes on, while new clients take the place of the old.
//
// So while a new tenant has such newcomers, a lease is not held with its crowd until it has run
// out. By then the silences that began after its own can be seen, and they show the usual rate.
// So short a look can take a rack for that rate. A tenant is therefore new for no longer than it must be.

const (
	// newForTTLs is how long a tenant is new, by the mean TTL of its leases. What is usual is learnt by then.
	newForTTLs = 4 * usualAfterTTLs
	// With fewer than fewSilences on record after quietAfterTTLs, it has shown its usual rate: next to none.
	quietAfterTTLs, fewSilences = 1.5, crowd / 2
	// mostSilences bounds the work of a verdict. A tenant with more is no longer taken for new.
	mostSilences = 1000
)

// A span is the time in which a client fell silent: after it was last heard, and before its next renewal was due.
type span struct{ from, by time.Duration }

func (s span) length() time.Duration { return s.by - s.from }

func (s span) overlaps(other span) bool { return s.from <= other.by && other.from <= s.by }

// spanFrom takes it that a holder renews at a third of the TTL or at half, and leaves some slack for a renewal that is late.
func (t *lease) spanFrom(heard time.Duration) span {
	interval := max(t.interval, t.ttl/3)
	if interval > t.ttl*2/5 {
		interval = max(interval, t.ttl/2)
	}
	return span{heard, heard + interval + max(t.ttl/20, timing.Sweep)}
}

// A novelty is what a node knows of a tenant only for as long as it is new.
type novelty struct {
	since   time.Duration
	settled bool
	// silences has the latest of each client. It outlasts the silence, since a crowd may return one by one.
	silences map[uint64]silence
	// churning is whether the tenant is new to all of its writers, and has a newcomer for every two silent clients.
	churning bool
	// replaced is how many silent clients had a newcomer at the last sweep, and wereReplaced is the same
	// when a verdict last found no crowd. The last to be abandoned, as the work ends, have none of their own.
	replaced, wereReplaced int
	// verdicts has those of this sweep, and refuted is whether the last in this surge found no crowd.
	verdicts map[span]bool
	refuted  bool
}

func newNovelty(now time.Duration, isNew bool) novelty {
	return novelty{since: now, settled: !isNew, silences: map[uint64]silence{}, verdicts: map[span]bool{}}
}

type silence struct {
	span
	keptUntil time.Duration
}

// noteSilence passes over a renewal that may merely be late, which would pass for an abandoned lease.
func (n *novelty) noteSilence(t *lease, heard, now time.Duration) {
	if s := t.spanFrom(heard); !n.settled && now > s.by {
		n.silences[t.client.id] = silence{s, now + t.ttl}
	}
}

// mature forgets old silences, and decides whether the tenant is still new, and churning.
func (n *tenant) mature(now time.Duration) {
	meanTTL := time.Duration(n.ttls / float64(max(n.leases, 1)))
	n.settled = n.settled || len(n.silences) > mostSilences || now-n.since > newForTTLs*max(meanTTL, timing.SilenceMemory/2) ||
		float64(now-n.since) > quietAfterTTLs*float64(max(meanTTL, timing.SilenceMemory)) && n.isQuiet()
	maps.DeleteFunc(n.silences, func(_ uint64, s silence) bool { return n.settled || now > s.keptUntil })
	clear(n.verdicts)

	newToAll, newcomers, silent := !n.settled, n.newcomers, n.fresh
	for _, r := range n.reports {
		newToAll, newcomers, silent = newToAll && r.New, newcomers+int(r.Newcomers), silent+len(r.Fresh)
	}
	newcomers = max(newcomers, n.wereReplaced)
	n.churning, n.replaced = newToAll && newcomers > 0 && 2*newcomers >= silent, min(newcomers, silent)
}

func (n *tenant) isQuiet() bool {
	silences := len(n.silences)
	for _, r := range n.reports {
		silences += len(r.Spans)
	}
	return silences < fewSilences
}

// reportedSpans returns a sample, chosen by client and so without regard to time.
func (n *novelty) reportedSpans(now time.Duration) (spans []peer.Span) {
	clients := slices.Sorted(maps.Keys(n.silences))
	for _, id := range clients[:min(len(clients), 2*mostNamed)] {
		s := n.silences[id]
		spans = append(spans, peer.Span{Client: id, Ago: now - s.from, Length: s.length()})
	}
	return spans
}

// eachSpan visits those of all the writers, in no order.
func (n *tenant) eachSpan(visit func(client uint64, s span)) {
	for id, s := range n.silences {
		visit(id, s.span)
	}
	for _, r := range n.reports {
		for _, s := range r.Spans {
			visit(s.Client, span{r.at - s.Ago, r.at - s.Ago + s.Length})
		}
	}
}

// busiestMoment returns when, within own, the most clients may have fallen silent.
func (n *tenant) busiestMoment(own span) time.Duration {
	var starts, ends []time.Duration
	n.eachSpan(func(_ uint64, s span) {
		if s.overlaps(own) {
			starts, ends = append(starts, max(s.from, own.from)), append(ends, s.by)
		}
	})
	slices.Sort(starts)
	slices.Sort(ends)
	busiest, most := own.from, 0
	for i, at := range starts {
		if ended, _ := slices.BinarySearch(ends, at); i+1-ended > most {
			busiest, most = at, i+1-ended
		}
	}
	return busiest
}

// fellInCrowd reports whether the clients that fell silent at one moment of own stand out
// from those that did before and since. Only of the silences that began within known are all on record.
func (n *tenant) fellInCrowd(own, known span) bool {
	at, first := n.busiestMoment(own), own.from
	together, others := map[uint64]bool{}, map[uint64]span{}
	n.eachSpan(func(client uint64, s span) {
		if first = min(first, max(s.from, known.from)); s.overlaps(span{at, at}) {
			together[client] = true
		} else if last := others[client]; s.from >= known.from {
			others[client] = span{max(last.from, s.from), max(last.by, s.by)}
		}
	})
	// Time is counted in lengths of own, so that a rate is the number to expect at one moment.
	unit := float64(own.length())
	before, since := sample{watched: float64(max(at-own.length()-first, 0)) / unit}, sample{watched: float64(known.by-at) / unit}
	for client, s := range others {
		switch {
		case together[client]:
		case s.by < at:
			before.silent += s.length()
		default:
			since.silent += s.length()
		}
	}
	return isCrowd(len(together), usualOf(before, since, unit))
}

// A sample is the total length of the spans that began in some time, and how long that was.
type sample struct {
	silent  time.Duration
	watched float64
}

func usualOf(before, since sample, unit float64) (usual float64) {
	few, watched := float64(before.silent+since.silent)/unit, before.watched+since.watched
	if few > 0 && watched > 0 {
		// So short a look may have seen too few, by chance or since the rate was still rising.
		usual = (few*4/3 + math.Sqrt(few) + 1) / watched
	}
	if before.watched >= 1 {
		usual = max(usual, float64(before.silent)/unit/before.watched) // The rate may have just ended.
	}
	return usual
}

// verdictOn shares one verdict among the leases that were renewed together.
func (n *tenant) verdictOn(t *lease, now time.Duration) bool {
	own := t.spanFrom(t.heard)
	alike := span{own.from.Truncate(timing.Sweep / 10), own.by.Truncate(timing.Sweep)}
	if _, ok := n.verdicts[alike]; !ok {
		n.verdicts[alike] = n.fellInCrowd(own, span{own.from - t.ttl, now - t.ttl/2})
	}
	if n.refuted = !n.verdicts[alike]; n.refuted {
		n.wereReplaced = n.replaced
	}
	return n.verdicts[alike]
}

// awaitsVerdict reports whether it is still open if the crowd that a lease is marked for is one.
// A lease that has had a hold or a grace has had its verdict.
func (e *Evidence) awaitsVerdict(t *lease) bool {
	if !t.inCrowd || t.held > 0 || t.graced > 0 {
		return false
	}
	n := e.tenants[t.client.family]
	return n != nil && n.churning
}

// reprieves reports whether a lease that has run out must stay, for its verdict or by it. The verdict
// waits for as long as a short lease is kept anyway. It gives the grace, which the hold then keeps whole.
func (e *Evidence) reprieves(t *lease, v verdict) bool {
	switch {
	case !e.awaitsVerdict(t):
		if !t.awaited {
			return false
		}
		// No verdict will come, and the crowd may be too small by now for the hold that it missed.
	case t.age(v.now) < t.ttl+timing.ShortTTLExtra:
		return true
	case !e.tenants[t.client.family].verdictOn(t, v.now):
		t.inCrowd, t.awaited = false, false
		return false
	}
	t.awaited = false
	t.topUp(v.now, v.graceAfterHold(&t.timer))
	return true
}
