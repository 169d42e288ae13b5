package registry

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file decides what a mark says of its service's size, by which every client refills its list (api.Offered).
// Only the writer knows when each silence began, so only it can tell an outage from deaths that have added up.

// renewalGap bounds how long after its last renewal a holder fell silent. Holders send one every third of the TTL.
func renewalGap(ttl time.Duration) time.Duration { return ttl * 2 / 5 }

// heardAmong returns the size that a lease's mark states. That is 1, which refills only an empty
// list, unless over half of the service fell silent together with it.
func (l *Leases) heardAmong(t *lease) uint32 {
	if 2*l.silentWith(t) > max(int(t.among), t.service.serving) {
		return t.among
	}
	return 1
}

// silentWith counts the instances of a lease's service that may have fallen silent at the same moment, and still are.
// It looks back from the lease's last renewal, so in an outage the later marks count the most.
//
// The count is kept for the service's other marks in this sweep, so that none costs more than one walk over the leases.
func (l *Leases) silentWith(t *lease) int {
	count, counted := l.due.together[t.service]
	if counted {
		return count
	}
	for _, c := range t.service.chunks {
		for _, reg := range c.live {
			other := l.find(reg.Incarnation)
			if other == nil || reg.Draining || !other.silence.Missed(l.doubt.judged) || other.Unheard && other.markedEarlier {
				continue
			}
			earlier, gap := t.silence.Heard-other.silence.Heard, renewalGap(other.silence.TTL)
			if earlier <= gap && -earlier <= max(renewalGap(t.silence.TTL)-gap, timing.Sweep) {
				count++
			}
		}
	}
	if l.due.together == nil {
		l.due.together = map[*service]int{}
	}
	l.due.together[t.service] = count
	return count
}
