package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/linear"
)

// overtime is how long a run may go on after its load, to heal and be checked.
const overtime = 2 * time.Minute

// runSeed runs both halves of a seed and then its relay, and keeps their directory if any fails.
func runSeed(ctx context.Context, binary string, w *workload.Workload) (summary string, err error) {
	dir, err := os.MkdirTemp("", "tideline-"+w.Name+"-")
	if err != nil {
		return "", err
	}
	limited, cancel := context.WithTimeout(ctx, w.Warmup.D()+w.Duration.D()+overtime)
	defer cancel()

	var benchSummary string
	var benchErr error
	var wg sync.WaitGroup
	wg.Go(func() { benchSummary, benchErr = runBench(limited, binary, dir, w) })
	counts, err := runRace(limited, binary, dir, w)
	wg.Wait()
	if err = errors.Join(benchErr, err); err == nil {
		limited, cancel := context.WithTimeout(ctx, overtime)
		defer cancel()
		err = runRelay(limited, binary, dir, w)
	}
	if err != nil && ctx.Err() == nil {
		return "", fmt.Errorf("%w\nsee %s", err, dir)
	}
	return fmt.Sprintf("%d nodes, %d faults, --api %s; %s; linearizable: %+v", w.Nodes, len(w.Events), wayIn(w), benchSummary, counts), os.RemoveAll(dir)
}

func runBench(ctx context.Context, binary, dir string, w *workload.Workload) (summary string, err error) {
	file, reportFile := filepath.Join(dir, "workload.json"), filepath.Join(dir, "report.json")
	text, err := json.MarshalIndent(w, "", "  ")
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(file, text, 0o644); err != nil {
		return "", err
	}
	output, err := os.Create(filepath.Join(dir, "bench.log"))
	if err != nil {
		return "", err
	}
	defer output.Close()

	cmd := exec.CommandContext(ctx, binary, "bench", file, "--report", reportFile, "--data", filepath.Join(dir, "bench"),
		"--api", wayIn(w), "--verify-copies", "--node-flags", strings.Join(nodeFlags(w), " "))
	cmd.Stdout, cmd.Stderr = output, output
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 10*time.Second
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("bench: %w", err)
	}

	var r report.Report
	if text, err = os.ReadFile(reportFile); err != nil {
		return "", err
	}
	if err := json.Unmarshal(text, &r); err != nil {
		return "", err
	}
	return judge(w, &r)
}

// judge checks what the bench leaves to its caller. No episode outlasts a client's
// patience, so every append must succeed, unless full disks may have refused it.
// Nothing excuses a watcher that never caught up, or a resync within the retention.
func judge(w *workload.Workload, r *report.Report) (summary string, err error) {
	var longestWait float64
	var excused int64
	for _, second := range r.Seconds {
		switch {
		case second.LongestAppendWait < report.NeverMs:
			longestWait = max(longestWait, second.LongestAppendWait)
		case mayBeRefused(w, time.Duration(second.At)*time.Second), metFullDisks(w, second):
			excused += int64(second.AppendsDue)
		default:
			err = fmt.Errorf("an append that was due at %d s failed", second.At)
		}
	}
	for _, clause := range []string{check.NeedlessResync, check.StuckWatcher} {
		if n := r.ByClause[clause]; n > 0 {
			err = errors.Join(err, fmt.Errorf("watchers were not served: %d findings of %s", n, clause))
		}
	}
	summary = fmt.Sprintf("%d of %d appends acked, within %.0f ms; %d live leases lost; %d records in three copies",
		r.AppendsAcked, r.AppendsDue, longestWait, r.LiveLeasesLost, r.RecordsVerified)
	if err != nil || r.AppendsAcked+excused < r.AppendsDue || r.LiveLeasesLost > 0 {
		return "", errors.Join(fmt.Errorf("bench: %s", summary), err)
	}
	return summary, nil
}

// mayBeRefused reports whether an append that is due in the second from this time may be
// refused for want of room. One full disk is no excuse, since its shards move. It takes
// a second fault before that disk has room again, which may leave them nowhere to go.
func mayBeRefused(w *workload.Workload, second time.Duration) bool {
	return mayRefuse(w, second, second+time.Second+settleTime)
}

// mayRefuse reports whether such a pair of faults has begun before one time, and still has effect at another.
func mayRefuse(w *workload.Workload, lastsTo, beganBy time.Duration) bool {
	for i, fill := range w.Events {
		if fill.Do != workload.FillDisk || lastsTo >= fill.End()+staysFull {
			continue
		}
		for j, other := range w.Events {
			overlaps := i != j && other.End() > fill.At.D()-settleTime && other.At.D() < fill.End()+staysFull
			if overlaps && max(fill.At, other.At).D() < beganBy {
				return true
			}
		}
	}
	return false
}

// metFullDisks reports whether a second's appends failed only once disks had filled, and before their
// timeout. An earlier fault can hold an append up until then, and it is refused like any other.
func metFullDisks(w *workload.Workload, second report.Second) bool {
	if second.LastFailure == 0 || second.LastFailure-float64(second.At) >= load.Timeout.Seconds() {
		return false
	}
	for at := int(second.FirstFailure); at <= int(second.LastFailure); at++ {
		if !mayBeRefused(w, time.Duration(at)*time.Second) {
			return false
		}
	}
	first := time.Duration(second.FirstFailure * float64(time.Second))
	return mayRefuse(w, first, first)
}

// mayEverRefuse reports whether mayBeRefused holds at any time in the run.
func mayEverRefuse(w *workload.Workload) bool {
	for second := time.Duration(0); second < w.Duration.D(); second += time.Second {
		if mayBeRefused(w, second) {
			return true
		}
	}
	return false
}

// runRace does w's events to a cluster of its own, under package linear's clients.
func runRace(ctx context.Context, binary, dir string, w *workload.Workload) (counts linear.Counts, err error) {
	in, err := faults.Start(ctx, faults.Config{
		Cluster:      localcluster.Config{Binary: binary, Args: nodeFlags(w), Dir: filepath.Join(dir, "race"), Nodes: w.Nodes, Shards: 4},
		Events:       w.Events,
		Seed:         *w.Seed,
		BusiestShard: func() uint32 { return 0 },
	})
	if err != nil {
		return counts, err
	}
	defer in.Close()
	dialer, err := faults.NewDialer(in.Rendezvous(), false)
	if err != nil {
		return counts, err
	}
	defer dialer.Close()
	clients := make([]*client.Client, 4)
	for i := range clients {
		if clients[i], err = client.New(client.Config{Addrs: in.Cluster().Addrs(), Dial: dialer.Dial}); err != nil {
			return counts, err
		}
		defer clients[i].Close()
	}

	racing, stop := context.WithTimeout(ctx, w.Warmup.D()+w.Duration.D())
	defer stop()
	recorded := make(chan *linear.History)
	go func() { recorded <- linear.Record(racing, clients, mayEverRefuse(w)) }()
	time.Sleep(w.Warmup.D())
	err = errors.Join(in.Snapshot(), injectAll(ctx, in, w.Events))
	history := <-recorded
	if err == nil {
		counts, err = history.Check(ctx, clients[0], filepath.Join(dir, "history.html"))
	}
	if err = errors.Join(err, crashes(in.Cluster())); err != nil {
		err = fmt.Errorf("race: %w", err)
	}
	return counts, err
}

// crashes returns the exits of nodes that no fault asked for.
func crashes(c *localcluster.Cluster) (err error) {
	for len(c.Crashes()) > 0 {
		err = errors.Join(err, <-c.Crashes())
	}
	return err
}

func injectAll(ctx context.Context, in *faults.Injector, events []workload.Event) error {
	errs := make([]error, len(events))
	var wg sync.WaitGroup
	for i, e := range events {
		wg.Go(func() {
			select {
			case <-time.After(e.At.D()):
				_, errs[i] = in.Inject(ctx, e)
			case <-ctx.Done():
			}
		})
	}
	wg.Wait()
	return errors.Join(errs...)
}
