package session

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
		return Never
	}
	return s.timers[0].at
}

// Tick does whatever is due. Calling it early or late is harmless.
func (s *Session) Tick() {
	for now := s.world.Now(); s.Next() <= now; {
		t := s.timers[0]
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

// timers is a heap of the armed timers, the earliest first.
type timers []*timer

func (h *timers) set(t *timer, at time.Duration) {
	t.at = at
	if t.armed {
		heap.Fix(h, t.index)
		return
	}
	t.armed = true
	heap.Push(h, t)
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
	h[i].index, h[j].index = i, j
}

func (h *timers) Push(x any) {
	t := x.(*timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return t
}
