// Package timeline is simulated time: a queue of things that will happen, run
// one at a time in order. Things due at the same instant run in the order in
// which they were scheduled, so a run depends on nothing but its inputs.
package timeline

import "time"

// A Timeline starts at time 0. The zero value is ready to use.
type Timeline struct {
	now       time.Duration
	scheduled uint64
	heap      []event
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (a event) before(b event) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

// Now returns the true time, which no simulated machine can read.
func (t *Timeline) Now() time.Duration { return t.now }

// After schedules run for d from now.
func (t *Timeline) After(d time.Duration, run func()) { t.At(t.now+d, run) }

// At schedules run for the given time, or for now if that has passed.
func (t *Timeline) At(at time.Duration, run func()) {
	t.scheduled++
	e := event{max(at, t.now), t.scheduled, run}
	// The heap is written out because container/heap would allocate for each event.
	t.heap = append(t.heap, e)
	i := len(t.heap) - 1
	for ; i > 0 && e.before(t.heap[(i-1)/2]); i = (i - 1) / 2 {
		t.heap[i] = t.heap[(i-1)/2]
	}
	t.heap[i] = e
}

// Step runs the next thing that is due by limit. If there is none it moves the
// time to limit and returns false.
func (t *Timeline) Step(limit time.Duration) bool {
	if len(t.heap) == 0 || t.heap[0].at > limit {
		t.now = max(t.now, limit)
		return false
	}
	e := t.pop()
	t.now = e.at
	e.run()
	return true
}

func (t *Timeline) pop() event {
	first, n := t.heap[0], len(t.heap)-1
	last := t.heap[n]
	t.heap[n] = event{}
	t.heap = t.heap[:n]
	for i := 0; i < n; {
		child := 2*i + 1
		if child+1 < n && t.heap[child+1].before(t.heap[child]) {
			child++
		}
		if child >= n || last.before(t.heap[child]) {
			t.heap[i] = last
			break
		}
		t.heap[i], i = t.heap[child], child
	}
	return first
}
