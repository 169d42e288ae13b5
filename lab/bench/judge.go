package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/report"
)

// A header is what a history doesn't say of itself. It is the first line of a Part's records.
type header struct {
	Plan  *load.Plan
	Scale float64
	Share load.Share
	// Skew bounds how far this machine's clock is from the true time.
	Skew time.Duration
	// Shared says that the cluster may hold more than this run wrote.
	Shared   bool
	FsyncP99 time.Duration
}

// maxPutOffBytes is the history of about 40 million appends.
const maxPutOffBytes = 4 << 30

// A judge takes a run's history, shows its progress, and makes its report.
type judge struct {
	header
	figures *report.Collector
	checker *check.Team
	saved   io.Writer // If set, the history goes here and not to the checker.

	putOff      []history.Frame
	putOffBytes int64 // Of all the frames so far, so that judging goes on once it has begun.

	progress io.Writer
	nextLine time.Duration
	shown    int // Of the checker's findings.
}

func newJudge(h header, checkers int, progress io.Writer) *judge {
	j := &judge{header: h, figures: report.NewCollector(h.Plan.Workload, h.Plan.Measured()), progress: progress}
	j.checker = check.NewTeam(check.Config{
		Timeout: load.Timeout, Retention: h.Plan.Workload.Retention.D(), Skew: history.ClockError + 2*h.Skew, Shared: h.Shared,
	}, j.figures, checkers)
	return j
}

// saveTo is for one part of a run, whose history alone can't be checked.
func (j *judge) saveTo(records io.Writer) error {
	j.saved = records
	return json.NewEncoder(records).Encode(j.header)
}

// take puts off the judging of a closed load until that has ended, or maxPutOffBytes wait. The
// checker takes some 650,000 appends a second, and would hold the clients to that rate.
func (j *judge) take(frame history.Frame) error {
	j.putOff, j.putOffBytes = append(j.putOff, frame), j.putOffBytes+int64(frame.Size())
	if j.Plan.Workload.Appends.InFlight > 0 && frame.At < j.Plan.End() && j.putOffBytes < maxPutOffBytes {
		return nil
	}
	frames := j.putOff
	j.putOff = nil
	for _, frame := range frames {
		if err := j.observe(frame); err != nil {
			return err
		}
	}
	return nil
}

func (j *judge) observe(frame history.Frame) error {
	var garbled, err error
	count := func() {
		garbled = frame.Select(func(h history.Head) bool { return !h.Op.IsReaders() }, j.figures.Observe)
	}
	if j.saved == nil {
		err = j.checker.Take(frame, count)
	} else {
		count()
		err = history.WriteFrame(j.saved, frame)
	}
	if frame.At != history.Never {
		j.showProgress(frame.At)
	}
	return cmp.Or(garbled, err)
}

func (j *judge) showProgress(now time.Duration) {
	findings := j.checker.Result().Examples
	for _, f := range findings[j.shown:] {
		fmt.Fprintf(j.progress, "%s: %s\n", f.Clause, f.Detail)
	}
	j.shown = len(findings)

	if now < max(j.nextLine, j.Plan.Begin()) || j.nextLine > j.Plan.End() {
		return
	}
	if line := j.figures.Progress(now); j.nextLine > 0 {
		fmt.Fprintf(j.progress, "%6.0fs %s\n", (j.nextLine - j.Plan.Measured()).Seconds(), line)
	}
	every := min(max(j.Plan.Workload.Duration.D()/20, 2*time.Second), 30*time.Second).Round(time.Second)
	j.nextLine = max(j.nextLine, j.Plan.Begin()) + every
}

func (j *judge) finish() *report.Report {
	j.checker.Finish(j.Plan.End())
	r := j.figures.Report(j.checker.Result())
	r.Scale, r.Seed, r.FsyncP99 = j.Scale, j.Plan.Seed, float64(j.FsyncP99.Microseconds())/1000
	r.WarmupEnded = j.Plan.Measured().Seconds()
	if j.Plan.Thin {
		r.Unchecked = uncheckedByThin
	}
	return r
}

// uncheckedByThin is what a run with thin clients says nothing about. The checker gets
// the same records as from other clients, so the nodes are held to the rest of P1 to P5.
var uncheckedByThin = []string{
	"the Go client's own part in any promise: its retries, deadlines, cursors and leases",
	"that a refused write is not stored, since a thin client takes every failure for an unknown outcome",
	"the staleness that a progress mark claims, replays, and watchers that return from a cut",
}
