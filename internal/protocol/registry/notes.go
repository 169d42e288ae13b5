package registry

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A writer that crashes hands no timers over, so faults in a row would keep a dead lease listed for a TTL
// each. So it leaves its followers a note of the leases that have missed a renewal:
//
//	A renewal of a noted lease voids all notes so far, and is acknowledged only once a follower knows that.
//
// shard/notes.go carries the notes, and finds out whether one is void.

// mostNoted bounds the leases in one note.
const mostNoted = 1024

// Note returns what the leases that have missed a renewal had left at the last sweep.
func (l *Leases) Note() (noted []peer.Noted) {
	now := l.doubt.judged
	for _, t := range l.leases {
		// One that is held is owed a grace, and a short one would get no less than its TTL anyway.
		if t.silence.Missed(now) && !t.Unheard && t.lapse.stopped == 0 && t.silence.TTL > timing.Grace && len(noted) < mostNoted {
			t.noted = true
			noted = append(noted, peer.Noted{Incarnation: t.Incarnation, Left: t.lapse.deadline - now, Silent: now - t.silence.Heard})
		}
	}
	return noted
}

// Voids returns how often this writer has voided its notes.
func (l *Leases) Voids() uint64 { return l.voids }

// AdoptNote takes a note of the epoch just before this writer's, which must not be void. Each lease keeps a grace.
//
// A lease without a linger is only marked sooner. It expires no sooner, since the note doesn't say what held it.
func (l *Leases) AdoptNote(noted []peer.Noted, now time.Duration) {
	for _, n := range noted {
		t := l.find(n.Incarnation)
		if t == nil || t.silence.Basis != silence.Guessed || t.Unheard {
			continue
		}
		t.lapse.deadline = min(t.lapse.deadline, now+max(n.Left, timing.Grace))
		if t.statesLinger {
			t.expiry.deadline = min(t.expiry.deadline, t.lapse.deadline+lingerTerm(t.linger))
		}
		if earlier := t.silence.Heard - (now - n.Silent); earlier > 0 {
			t.silence.Heard, t.silence.CutOff = t.silence.Heard-earlier, t.silence.CutOff+earlier // This writer didn't listen then.
		}
	}
}
