package stall

import (
	"runtime/metrics"
	"time"
)

// baselineAge is how old the dearer readings may be when a span begins.
const baselineAge = 100 * time.Millisecond

// A Watch times the spans of one goroutine. It costs two cheap system calls for each span.
// The goroutine may move to another thread, and must then have waited for Go's scheduler.
type Watch struct {
	log  *Log
	what string
	// The span began at began, on a thread that had run for ran. The last one lasted for length.
	thread             int
	began, ran, length time.Duration
	baseline           readings
	baselineAt         time.Duration
	samples            [2]metrics.Sample
	// lastRan is how long the last span ran that stayed on one thread.
	lastRan time.Duration
}

// readings are totals since the thread or the process began.
type readings struct {
	// queued is how long the thread has been ready and waiting for a CPU.
	queued time.Duration
	// The collector has stopped the world stops times, for stopped in all, and has finished cycles collections.
	stops, cycles uint64
	stopped       time.Duration
	// collecting is set if a collection is under way.
	collecting bool
}

// Watch returns a Watch for the calling goroutine, whose stalls are logged under the given name.
// Its times are by any one monotonic clock.
func (l *Log) Watch(what string, now time.Duration) *Watch {
	w := &Watch{log: l, what: what, baselineAt: now - baselineAge}
	w.samples[0].Name, w.samples[1].Name = "/sched/pauses/total/gc:seconds", "/gc/cycles/total:gc-cycles"
	w.Begin(now)
	return w
}

// Begin starts a span, and returns how long the thread has run since the last one began.
func (w *Watch) Begin(now time.Duration) (ran time.Duration) {
	before, thread := w.ran, w.thread
	w.thread = threadID()
	w.began, w.ran = now, threadTime(w.thread)
	if now-w.baselineAt >= baselineAge {
		w.baseline, w.baselineAt = w.read(), now
	}
	if w.thread != thread {
		// Neither thread's clock has it all. The span's length would count waits for a CPU as work.
		return min(w.lastRan, w.length)
	}
	w.lastRan = w.ran - before
	return w.lastRan
}

// End ends a span, of which the thread meant to sleep for at most slept. If the rest is a
// stall, it is logged with whatever describe returns.
func (w *Watch) End(now, slept time.Duration, describe func() []any) {
	length := now - w.began - slept
	if w.length = length; length < Shortest {
		return
	}
	before, after := w.baseline, w.read()
	w.baseline, w.baselineAt = after, now
	e := evidence{
		length: length, ran: min(threadTime(w.thread)-w.ran, length), queued: min(after.queued-before.queued, length),
		stopped: after.stopped - before.stopped, collecting: after.collecting || after.stops != before.stops,
	}
	details := []any{"ran", round(e.ran), "waited_for_cpu", round(e.queued), "collecting", e.collecting}
	w.log.Note(w.what, e.cause(), length, append(details, describe()...)...)
}

func (w *Watch) read() readings {
	metrics.Read(w.samples[:])
	r := readings{queued: threadQueued(w.thread), cycles: w.samples[1].Value.Uint64(), collecting: w.baseline.collecting}
	stops := w.samples[0].Value.Float64Histogram()
	for i, count := range stops.Counts {
		r.stops += count
		r.stopped += time.Duration(count) * time.Duration(max(stops.Buckets[i], 0)*float64(time.Second))
	}
	// A collection stops the world as it begins, and again as it ends.
	if r.stops != w.baseline.stops {
		begun := r.stops - w.baseline.stops
		if r.collecting {
			begun++
		}
		r.collecting = begun > 2*(r.cycles-w.baseline.cycles)
	}
	return r
}

// evidence is what is known of one stall.
type evidence struct {
	length, ran, queued, stopped time.Duration
	collecting                   bool
}

func (e evidence) cause() Cause {
	unexplained := e.length - e.ran - e.queued
	switch {
	case e.ran >= max(e.queued, unexplained):
		return Work
	case e.queued >= unexplained:
		return CPU
	case 2*e.stopped >= unexplained, e.collecting && e.length < alarming: // Its other waits are short.
		return Collector
	}
	return Paused
}
