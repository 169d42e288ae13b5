package stall

import (
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"
)

type lines chan string

func (l lines) Write(b []byte) (int, error) { l <- string(b); return len(b), nil }

func TestAWatchTellsWorkFromAWait(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	logged := make(lines, 10)
	log := NewLog(slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelDebug})))
	w := log.Watch("a thread", 0)
	// Each span has the length that it was meant to. If the host paused this process, a real clock would rightly blame that.
	var now time.Duration
	span := func(slept time.Duration, f func()) {
		w.Begin(now)
		f()
		now += 5 * Shortest
		w.End(now, slept, func() []any { return []any{"doing", "this"} })
	}
	wait := func() { time.Sleep(5 * Shortest) }

	span(time.Hour, wait)
	for _, cause := range Causes {
		if log.Total(cause).Count > 0 {
			t.Errorf("a sleep that was meant is a stall by %s", cause)
		}
	}
	// On a busy machine, either may really have waited for a CPU most of the time.
	for cause, f := range map[Cause]func(){Paused: wait, Work: func() {
		for began := threadTime(threadID()); threadTime(threadID())-began < 5*Shortest; {
		}
	}} {
		before := log.Total(cause).Time + log.Total(CPU).Time
		span(0, f)
		line := <-logged
		if log.Total(cause).Time+log.Total(CPU).Time < before+4*Shortest || !strings.Contains(line, "doing=this") {
			t.Errorf("a stall by %s was logged as %s", cause, line)
		}
	}
}

func TestTheLargestPartOfAStallIsItsCause(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		evidence
		want Cause
	}{
		{evidence{length: 50 * ms, ran: 30 * ms, queued: 10 * ms, collecting: true}, Work},
		{evidence{length: 50 * ms, ran: 10 * ms, queued: 30 * ms, collecting: true}, CPU},
		{evidence{length: 50 * ms, ran: 10 * ms, collecting: true}, Collector},
		{evidence{length: 50 * ms, ran: 10 * ms}, Paused},
		{evidence{length: 3000 * ms, collecting: true}, Paused},
		{evidence{length: 3000 * ms, stopped: 2900 * ms, collecting: true}, Collector},
	} {
		if got := c.cause(); got != c.want {
			t.Errorf("%+v has the cause %s, want %s", c.evidence, got, c.want)
		}
	}
}

func TestASlowDiskDoesNotFillTheLog(t *testing.T) {
	log, at := NewLog(nil), time.Now()
	for i, c := range []struct {
		after, length time.Duration
		want          slog.Level
	}{
		{0, Shortest, slog.LevelInfo},
		{time.Second, Shortest, slog.LevelDebug},
		{time.Second, 2 * Shortest, slog.LevelInfo},
		{time.Second, alarming, slog.LevelWarn},
		{quietFor, Shortest, slog.LevelInfo},
	} {
		at = at.Add(c.after)
		if got := log.count(Disk, c.length, at); got != c.want {
			t.Errorf("stall %d has the level %v, want %v", i, got, c.want)
		}
	}
	if total := log.Total(Disk); total.Count != 5 || total.Time != 5*Shortest+alarming {
		t.Errorf("they add up to %+v", total)
	}
}
