package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

// At 600 new streams a second, each of three nodes has the work of one of Harborline's five at 1,000.
const (
	newStreamsPerSecond = 600
	newStreamsFor       = 10 * time.Second
)

// day begins streams on a cluster with a day's history, plainly and then by conditional
// appends, each of which must first find that its stream has no event. It fails if any append does.
func day(ctx context.Context) (err error) {
	dir := *dayDir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "tideline-day-"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	config := localcluster.Config{Binary: *program, Dir: dir, Port: *firstPort}
	if _, err := os.Stat(filepath.Join(dir, "node0")); err != nil {
		log.Printf("writing %d files with %d streams", *dayFiles, *dayFiles*streamsPerFile)
		if err := writeDay(config, *dayFiles); err != nil {
			return err
		}
	}
	r, err := startRigWith(ctx, config)
	if err != nil {
		return err
	}
	defer r.close()
	if err := r.cluster.WaitRepaired(ctx); err != nil {
		return err
	}
	if err := r.awaitGroups(ctx); err != nil {
		return err
	}
	idle := r.coresDuring(func() { time.Sleep(newStreamsFor) })
	log.Printf("idle: %.2f cores and %d MB a node", idle, r.cluster.Usage().RSS/3e6)
	failed := 0
	for _, conditional := range []bool{false, true, false, true} {
		failed += r.beginStreams(ctx, conditional)
	}
	if err := r.restart(ctx, r.cluster.Node(0)); err != nil || failed == 0 {
		return err
	}
	return fmt.Errorf("%d first appends failed", failed)
}

// awaitGroups waits until each node has made the filters that it would have made during the day.
func (r *rig) awaitGroups(ctx context.Context) error {
	const filesPerGroup = 256
	for _, n := range r.cluster.Nodes() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			groups, err := filepath.Glob(filepath.Join(n.Dir, "log", "*.names"))
			if err != nil {
				return err
			} else if len(groups) >= *dayFiles/filesPerGroup {
				break
			}
		}
	}
	return ctx.Err()
}

// coresDuring returns the cores that an average node uses while do runs.
func (r *rig) coresDuring(do func()) float64 {
	used := func() (cpu time.Duration) {
		for _, n := range r.cluster.Nodes() {
			usage, _ := localcluster.ProcessUsage(n.PID()) // A node that has died fails the appends.
			cpu += usage.CPU
		}
		return cpu
	}
	before, began := used(), time.Now()
	do()
	return float64(used()-before) / float64(time.Since(began)) / float64(len(r.cluster.Nodes()))
}

// beginStreams sends first appends at a steady rate, whether or not the earlier ones have been answered.
func (r *rig) beginStreams(ctx context.Context, conditional bool) int {
	took := make([]time.Duration, newStreamsPerSecond*newStreamsFor/time.Second)
	var failed atomic.Int64
	cores := r.coresDuring(func() {
		var appends sync.WaitGroup
		began := time.Now()
		for i := range took {
			due := began.Add(time.Duration(i) * time.Second / newStreamsPerSecond)
			time.Sleep(time.Until(due))
			appends.Go(func() {
				var err error
				if stream := streamIn(fmt.Sprintf("new/%d/%d", began.UnixNano(), i)); conditional {
					_, err = r.client.AppendIf(ctx, stream, "", []byte{1})
				} else {
					_, err = r.client.Append(ctx, stream, []byte{1})
				}
				if took[i] = time.Since(due).Round(10 * time.Microsecond); err != nil {
					failed.Add(1)
				}
			})
		}
		appends.Wait()
	})
	slices.Sort(took)
	log.Printf("%d new streams a second, conditional %t: %d of %d failed, p50 %v, p99 %v, %.2f cores a node",
		newStreamsPerSecond, conditional, failed.Load(), len(took), took[len(took)/2], took[len(took)*99/100], cores)
	return int(failed.Load())
}
