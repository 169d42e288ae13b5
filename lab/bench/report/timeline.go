package report

import (
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// aftermath is how long after an event's end the run is not yet calm.
const aftermath = 10 * time.Second

// settling is how long after an event's start the cluster should have dealt with it.
const settling = 2 * time.Second

// A timeline says what was going on at any time of the run.
type timeline struct {
	workload      *workload.Workload
	measured, end time.Duration
	events        []*event
}

// An event is one of the workload's, as it happened.
type event struct {
	workload.Event
	// began is as planned. ended is too, unless the event takes longer.
	began, ended time.Duration
	next         time.Duration // When the next event begins.
	struck       time.Duration // When the bench began to inject its fault.
	detail       string
	nodes        []int // The indexes of those that it struck.

	waits      waits
	parts      parts
	settled    histogram // The appends' waits, from settling until it is no longer in force.
	calmBefore histogram // The calm appends' waits before a burst.
	caughtUp   time.Duration
	// longestDue is when the append that waited longest fell due.
	longestDue time.Duration
	acks       []ack

	epochChanges, epochChangesInForce int
	ackedInForce                      int
}

func newTimeline(w *workload.Workload, measured time.Duration) timeline {
	t := timeline{workload: w, measured: measured, end: measured + w.Duration.D()}
	for _, planned := range w.Events {
		e := &event{Event: planned, began: measured + planned.At.D(), ended: measured + planned.End(), next: history.Never}
		for _, other := range w.Events {
			if other.At > planned.At {
				e.next = min(e.next, measured+other.At.D())
			}
		}
		t.events = append(t.events, e)
	}
	return t
}

func (t *timeline) isMeasured(at time.Duration) bool { return t.measured <= at && at < t.end }

// calmUntil returns the first moment, at or after from, that is not calm.
func (t *timeline) calmUntil(from time.Duration) time.Duration {
	until := history.Never
	for _, e := range t.events {
		if from < e.ended+aftermath {
			until = min(until, max(from, e.began))
		}
	}
	return until
}

// isCalm reports whether all the time from one moment to another was calm.
func (t *timeline) isCalm(from, to time.Duration) bool { return to < t.calmUntil(from) }

// covers reports whether what fell due at this time counts for the event.
func (e *event) covers(due time.Duration) bool {
	return e.began <= due && due < min(e.ended+aftermath, e.next)
}

// inForceUntil is the event's planned end. One that is never undone, such as a kill
// without a restart, counts as in force for as long as it covers anything.
func (e *event) inForceUntil() time.Duration {
	if e.For == 0 {
		return min(e.ended+aftermath, e.next)
	}
	return e.began + e.For.D()
}

func (e *event) inForce(at time.Duration) bool { return e.began <= at && at < e.inForceUntil() }

// losesNode reports whether the event takes its node away for good.
func (e *event) losesNode() bool {
	return e.Do == workload.RemoveNode || (e.Do == workload.Kill && e.For == 0)
}

// nodesAt counts the nodes that the cluster has at some time, well or not.
func (t *timeline) nodesAt(at time.Duration) int {
	var gone []int
	for _, e := range t.events {
		if e.losesNode() && e.began <= at {
			gone = append(gone, e.nodes...)
		}
	}
	slices.Sort(gone)
	return t.workload.NodesBy(workload.Duration(at-t.measured)) - len(slices.Compact(gone))
}

func (e *event) isCut() bool { return e.Do == workload.CutWatchers || e.Do == workload.CutMachines }
