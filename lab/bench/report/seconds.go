package report

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

const (
	// backlogStep is how finely the backlog is followed.
	backlogStep    = 100 * time.Millisecond
	stepsPerSecond = int(time.Second / backlogStep)
	// openSeconds is how many seconds keep their histograms, which are large. It is
	// longer than the generator waits for any answer.
	openSeconds = 120
)

// A second is what happened to appends in one second of the measured run.
type second struct {
	// waits are those of the appends that fell due in it. Once the second is closed,
	// only the longest and closedP99 remain.
	waits     histogram
	closedP99 float64

	due int
	// firstFailure and lastFailure are when those that failed did so, since the series' start, or 0.
	firstFailure, lastFailure time.Duration
	// backlog has, for each step, the appends that fell due less those that had their outcome.
	backlog [stepsPerSecond]int
	// acked counts the acknowledgements that arrived in it, and byWriter does so by NodeID.
	acked        int
	byWriter     map[uint64]int
	epochChanges int
}

func (s *second) p99Ms() float64 { return max(s.closedP99, s.waits.percentileMs(99)) }

// A series is the measured run, second by second.
type series struct {
	start   time.Duration
	seconds []second
	closed  int // The seconds below this index have given up their histograms.
}

func newSeries(start, length time.Duration) series {
	return series{start: start, seconds: make([]second, (length+time.Second-1)/time.Second)}
}

// at returns the second that holds a moment and the step within it, or nil.
func (s *series) at(moment time.Duration) (_ *second, step int) {
	since := moment - s.start
	if since < 0 || since/time.Second >= time.Duration(len(s.seconds)) {
		return nil, 0
	}
	return &s.seconds[since/time.Second], int(since % time.Second / backlogStep)
}

// startOf returns when the second with this index begins.
func (s *series) startOf(index int) time.Duration { return s.start + time.Duration(index)*time.Second }

// indexOf returns the index of the second that holds a moment. It may be beyond the last.
func (s *series) indexOf(moment time.Duration) int { return int((moment - s.start) / time.Second) }

func (s *series) addAppend(r *history.Record) {
	dueIn, dueStep := s.at(r.Due)
	if dueIn != nil {
		dueIn.due++
		dueIn.backlog[dueStep]++
		if at := r.Got - s.start; r.Outcome != history.Acked {
			dueIn.firstFailure, dueIn.lastFailure = min(cmp.Or(dueIn.firstFailure, at), at), max(dueIn.lastFailure, at)
		}
	}
	gotIn, gotStep := s.at(r.Got)
	if gotIn == nil {
		return
	}
	if dueIn != nil {
		gotIn.backlog[gotStep]--
	}
	if r.Outcome == history.Acked {
		if gotIn.byWriter == nil {
			gotIn.byWriter = map[uint64]int{}
		}
		gotIn.acked++
		gotIn.byWriter[r.Node]++
	}
}

// addWait takes the wait of an append that fell due in the measured run.
func (s *series) addWait(due, wait time.Duration) {
	index := s.indexOf(due)
	for ; s.closed < index-openSeconds; s.closed++ {
		old := &s.seconds[s.closed]
		old.closedP99, old.waits.counts = old.waits.percentileMs(99), nil
	}
	waits := &s.seconds[index].waits
	if index < s.closed {
		waits.longest = max(waits.longest, inMicros(wait))
		return
	}
	waits.add(wait)
}

// bestSecond returns the most acknowledgements that arrived in one second.
func (s *series) bestSecond() (acked int) {
	for i := range s.seconds {
		acked = max(acked, s.seconds[i].acked)
	}
	return acked
}

// backlogAtMost returns the first moment, from a given one on, at which no more than
// limit appends were waiting for their outcome.
func (s *series) backlogAtMost(limit float64, from time.Duration) time.Duration {
	backlog, now := 0, s.start
	for i := range s.seconds {
		for _, change := range s.seconds[i].backlog {
			backlog, now = backlog+change, now+backlogStep
			if now >= from && float64(backlog) <= limit {
				return now
			}
		}
	}
	return history.Never
}

// firstStretch returns the start of the first steadySeconds in a row that pass a
// test, among the seconds from the one with index first that end by until.
func (s *series) firstStretch(first int, until time.Duration, passes func([]second) bool) time.Duration {
	for i := first; i+steadySeconds <= min(s.indexOf(until), len(s.seconds)); i++ {
		if passes(s.seconds[i : i+steadySeconds]) {
			return s.startOf(i)
		}
	}
	return history.Never
}

// report lists the seconds, with the writers in the order given.
func (s *series) report(writers []uint64) []Second {
	seconds, backlog := make([]Second, len(s.seconds)), 0
	for i := range s.seconds {
		second := &s.seconds[i]
		for _, change := range second.backlog {
			backlog += change
		}
		seconds[i] = Second{
			At: i, AppendsDue: second.due, AppendsAcked: second.acked, Backlog: backlog,
			AppendP99: second.p99Ms(), LongestAppendWait: second.waits.longestMs(), EpochChanges: second.epochChanges,
			FirstFailure: second.firstFailure.Seconds(), LastFailure: second.lastFailure.Seconds(),
		}
		for _, writer := range writers {
			seconds[i].AppendsByWriter = append(seconds[i].AppendsByWriter, second.byWriter[writer])
		}
	}
	return seconds
}
