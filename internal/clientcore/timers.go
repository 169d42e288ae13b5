package clientcore

import (
	"container/heap"
	"math"
	"time"
)

// Never is what Next returns when nothing is waiting for a time.
const Never = time.Duration(math.MaxInt64)

// Next returns when Tick is due, on the scale of World.Now. Any call into the
// session may change it.
func (s *Session) Next() time.Duration {
	if len(s.timers) == 0 {
		return s.vigil.checkAt
	}
	return min(s.timers[0].at, s.vigil.checkAt)
}

// Tick does whatever is due. Calling it early or late is harmless.
func (s *Session) Tick() {
	for now := s.world.Now(); s.Next() <= now; {
		if s.Next() == s.vigil.checkAt {
			s.checkSilence(now)
			continue
		}
		t := s.timers[0].timer
		s.timers.stop(t)
		t.fire()
	}
}

// A timer is embedded in whatever waits for it, so arming one allocates nothing.
type timer struct {
	fire  func()
	at    time.Duration
	index int
	armed bool
}

// timers is a heap of the armed timers, the earliest first. It has a copy of each
// one's time, so that keeping it in order reads nothing else.
type timers []alarm

type alarm struct {
	at    time.Duration
	timer *timer
}

func (h *timers) set(t *timer, at time.Duration) {
	if !t.armed {
		t.armed, t.index = true, len(*h)
		*h = append(*h, alarm{timer: t})
	}
	t.at, (*h)[t.index].at = at, at
	heap.Fix(h, t.index)
}

func (h *timers) stop(t *timer) {
	if t.armed {
		t.armed = false
		heap.Remove(h, t.index)
	}
}

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer.index, h[j].timer.index = i, j
}

// Push is never called: set appends, since an alarm in an interface is an allocation.
func (h *timers) Push(any) { panic("unreachable") }

func (h *timers) Pop() any {
	last := len(*h) - 1
	(*h)[last] = alarm{}
	*h = (*h)[:last]
	return nil
}
