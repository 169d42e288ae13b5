package timers

import (
	"container/heap"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A timer that waits for a reason of its own steps out of its line, with the later ones of its stream, which keep their order.

// A heldStream has the timers of one stream that are out of their line.
type heldStream struct {
	stream string
	places []place
	// wait is that of the first, whose entry has so many bytes.
	wait  Wait
	bytes int
	// index is its place among the large of its line, which are in.
	index int
	in    *aside
}

// aside has the streams that are out of one line.
type aside struct {
	byStream map[string]*heldStream
	// paused are few, and wait for a moment. Of the large, which may be any number, none fits unless the smallest does.
	paused  []*heldStream
	large   smallestFirst
	retryAt time.Duration
}

type smallestFirst []*heldStream

func (h smallestFirst) Len() int           { return len(h) }
func (h smallestFirst) Less(i, j int) bool { return h[i].bytes < h[j].bytes }

func (h smallestFirst) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *smallestFirst) Push(s any) {
	s.(*heldStream).index = len(*h)
	*h = append(*h, s.(*heldStream))
}

func (h *smallestFirst) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return s
}

func (d *dueTimers) hold(a *aside, s *heldStream) {
	if a.byStream == nil {
		a.byStream = map[string]*heldStream{}
	}
	a.byStream[s.stream] = s
	if s.wait.For == ItsStream {
		a.paused = append(a.paused, s)
		return
	}
	if d.tooLarge == nil {
		d.tooLarge = map[string]*heldStream{}
	}
	d.tooLarge[s.places[0].key()], s.in = s, a
	heap.Push(&a.large, s)
}

// noteEnd follows the end or replacement of a timer, unless it is "". If that was too large, the next of its stream may not be.
func (d *dueTimers) noteEnd(e entry) {
	if len(d.tooLarge) == 0 || e == "" {
		return
	}
	if s := d.tooLarge[e.key()]; s != nil {
		s.bytes = 0
		heap.Fix(&s.in.large, s.index)
	}
}

// reason returns why one of the streams waits, or "".
func (a *aside) reason() string {
	switch {
	case len(a.large) > 0:
		return a.large[0].wait.Reason
	case len(a.paused) > 0:
		return a.paused[0].wait.Reason
	}
	return ""
}

// fireAside tries the held streams again, once a sweep, or in each turn while they fire as fast as they may.
func (m *Machine) fireAside(a *aside, now time.Duration, most int, log Log) (used int) {
	if len(a.byStream) == 0 || now < a.retryAt {
		return 0
	}
	for turns := len(a.paused); turns > 0 && used < most; turns-- {
		s := a.paused[0]
		a.paused = a.paused[1:]
		used += m.fireHeld(a, s, most-used, log)
	}
	for len(a.large) > 0 && used < most {
		s := heap.Pop(&a.large).(*heldStream)
		first, bytes := s.places[0], s.bytes
		delete(m.due.tooLarge, first.key())
		used += m.fireHeld(a, s, most-used, log)
		if len(s.places) > 0 && s.places[0] == first && s.bytes == bytes && s.wait.For != ItsStream {
			break
		}
	}
	if used < most {
		a.retryAt = now + timing.Sweep
	}
	return used
}

// fireHeld takes a stream that is in neither list, and puts it back if any of its timers are left.
func (m *Machine) fireHeld(a *aside, s *heldStream, most int, log Log) (used int) {
	for len(s.places) > 0 && used < most && timeOf(s.places[0]) <= m.due.nowMs {
		e := m.at(s.places[0])
		weight, wait := m.fireOne(e, log)
		if used += weight; wait.Reason != "" {
			s.wait, s.bytes = wait, len(e)
			break
		}
		s.places = m.due.dropFirst(s.places)
	}
	if len(s.places) > 0 {
		m.due.hold(a, s)
	} else {
		delete(a.byStream, s.stream)
	}
	return used
}
