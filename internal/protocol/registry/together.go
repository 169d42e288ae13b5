package registry

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file decides what a mark says of its service's size, by which every client refills its list (api.Offered).
// Only the writer knows when each silence began, so only it can tell an outage from deaths that have added up.

// renewalGap bounds how long after its last renewal a holder fell silent. Holders send one every third of the TTL.
func renewalGap(ttl time.Duration) time.Duration { return ttl * 2 / 5 }

// heardAmong returns the size that a lease's mark states. That is 1, which refills only an empty
// list, unless over half of the service fell silent together with it.
func (l *Leases) heardAmong(t *lease) uint32 {
	o := l.silentWith(t)
	among := int(t.among)
	if t.silence.Basis == silence.Guessed { // This writer began when some of them had been marked.
		among = max(among, t.service.serving+o.marked)
	}
	if 2*o.silent > max(among, t.service.serving) {
		return uint32(among)
	}
	return 1
}

// An outage counts the instances of a service that fell silent together, and those of them that are marked.
type outage struct{ silent, marked int }

// silentWith counts the instances of a lease's service that may have fallen silent at the same moment, and still are.
// The count is kept for the service's other marks in this sweep, so that none walks over the leases again.
func (l *Leases) silentWith(t *lease) outage {
	count, counted := l.due.together[t.service]
	if counted {
		return count
	}
	var silent []*lease
	latest := t // After a grace, a whole outage lapses in one sweep.
	for _, c := range t.service.chunks {
		for _, reg := range c.live {
			other := l.find(reg.Incarnation)
			if other == nil || reg.Draining || !other.silence.Missed(l.doubt.judged) || other.Unheard && other.markedEarlier {
				continue
			}
			if silent = append(silent, other); other.lapse.deadline <= l.doubt.judged && other.silence.Heard > latest.silence.Heard {
				latest = other
			}
		}
	}
	count = countBackFrom(t, silent)
	if later := countBackFrom(latest, silent); later.silent > count.silent {
		count = later
	}
	if l.due.together == nil {
		l.due.together = map[*service]outage{}
	}
	l.due.together[t.service] = count
	return count
}

// countBackFrom looks back from a lease's last renewal, so in an outage the later marks count the most.
// Two that this writer has never heard may have fallen silent together, whatever a note says of one.
func countBackFrom(t *lease, silent []*lease) (count outage) {
	for _, other := range silent {
		earlier, gap := t.silence.Heard-other.silence.Heard, renewalGap(other.silence.TTL)
		if earlier <= gap && -earlier <= max(renewalGap(t.silence.TTL)-gap, timing.Sweep) ||
			t.silence.Basis == silence.Guessed && other.silence.Basis == silence.Guessed {
			if count.silent++; other.Unheard {
				count.marked++
			}
		}
	}
	return count
}
