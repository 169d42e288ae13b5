package clientcore

import (
	"math"
	"slices"

	"github.com/harborline/tideline/api"
)

// An event in quarantine may have ended other members. A member has only a few such in hand, and begins each only once
// its node knows. So if the process dies, the node blames no event that was merely waiting. See dispatch/suspects.go.

// A suspectRun is one in quarantine.
type suspectRun struct {
	stream *memberStream
	run    *run
}

func (m *Member) quarantine(st *memberStream) {
	if one := (suspectRun{st, st.run}); !slices.Contains(m.suspects, one) {
		m.suspects = append(m.suspects, one)
	}
	m.admitSuspects()
}

// admitSuspects asks to begin the next ones, as far as they and those in hand allow.
func (m *Member) admitSuspects() {
	if len(m.suspects) == 0 {
		return
	}
	m.suspects = slices.DeleteFunc(m.suspects, func(s suspectRun) bool {
		inHand := s.run.proceeds && s.stream.busy
		return !inHand && (s.stream.run != s.run || s.run.next != 0)
	})
	most := math.MaxInt
	for i, s := range m.suspects {
		most = min(most, int(s.run.first.Quarantine))
		if i >= most {
			return
		}
		if !s.run.trying {
			s.run.trying = true
			s.run.seat.say(&api.RunAck{Kind: api.RunAck_TRYING, Subject: s.run.id})
		}
	}
}

func (m *Member) proceed(from *seat, id uint64) {
	for _, s := range m.suspects {
		if st := s.stream; s.run.seat == from && s.run.id == id && st.run == s.run {
			s.run.proceeds = true
			if !st.ready {
				st.ready, m.ready = true, slices.Insert(m.ready, 0, st)
			}
			m.notify()
		}
	}
}
