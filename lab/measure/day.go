package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// At 3,000 new streams a second, each of three nodes has the look-ups of one of Harborline's five at 5,000.
const (
	newStreamsPerSecond = 3000
	newStreamsFor       = 5 * time.Second
)

// day starts a cluster on a day's log as the release before packs would have left it, and waits until that is
// packed. It then times all that could grow with the history, with cold caches. It fails if any append or read does.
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
		if err := writeDay(config, *dayFiles, int(*dayGB*1e9)); err != nil {
			return err
		}
	}
	r, err := startRepairedRig(ctx, config)
	if err != nil {
		return err
	}
	defer r.close()
	for _, step := range []func(context.Context) error{r.awaitPacks, r.restartAndIdle, r.beginManyStreams, r.replayCold, r.readColdShard, r.refill} {
		for _, n := range r.cluster.Nodes() {
			err = errors.Join(err, evict(n.Dir))
		}
		if err = errors.Join(err, step(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// sizeOf returns the size of the files under a directory, and how many there are.
func sizeOf(dir string) (bytes int64, files int) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() { // A node may delete a file at any time.
			bytes, files = bytes+info.Size(), files+1
		}
		return nil
	})
	return bytes, files
}

func megabytesPerSecond(bytes int64, since time.Time) float64 {
	return float64(bytes) / 1e6 / time.Since(since).Seconds()
}

func (r *rig) awaitPacks(ctx context.Context) error {
	const fewFiles = 20
	began, first := time.Now(), r.cluster.Node(0).Dir
	before, _ := sizeOf(filepath.Join(first, "log"))
	for _, n := range r.cluster.Nodes() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if left, err := os.ReadDir(filepath.Join(n.Dir, "log")); err != nil {
				return err
			} else if len(left) < fewFiles {
				break
			}
		}
	}
	all, files := sizeOf(filepath.Join(first, "packs"))
	tables, tableFiles := sizeOf(filepath.Join(first, "packs", "tables"))
	log.Printf("migration: %d MB of log at %.0f MB/s, into %d packs of %d MB and %d tables of %d MB",
		before/1e6, megabytesPerSecond(before, began), files-tableFiles, (all-tables)/1e6, tableFiles, tables/1e6)
	return ctx.Err()
}

func (r *rig) restartAndIdle(ctx context.Context) error {
	for _, n := range r.cluster.Nodes() {
		if err := r.restart(ctx, n); err != nil {
			return err
		}
	}
	idle := r.coresDuring(func() { time.Sleep(newStreamsFor) })
	log.Printf("idle: %.2f cores and %d MB a node", idle, r.cluster.Usage().RSS/3e6)
	return nil
}

// beginManyStreams does that by conditional appends, each of which must first find that its stream has no event, and plainly.
func (r *rig) beginManyStreams(ctx context.Context) error {
	for _, conditional := range []bool{false, true, false, true} {
		if failed := r.beginStreams(ctx, conditional); failed > 0 {
			return fmt.Errorf("%d first appends failed", failed)
		}
	}
	return nil
}

// replayCold reads each stream once. The page cache is emptied before each, but the nodes' own cache of open packs is not.
func (r *rig) replayCold(ctx context.Context) error {
	writer, err := r.cluster.Writer(ctx, largeShard)
	if err != nil {
		return err
	}
	for _, spread := range replaySpreads {
		took := make([]time.Duration, replayStreams)
		for i := range took {
			if err := evict(filepath.Join(writer.Dir, "packs")); err != nil {
				return err
			}
			began := time.Now()
			events, _, err := readAll(func(o client.ReadOptions) (client.Page, error) { return r.client.Read(ctx, replayStream(spread, i), o) })
			if took[i] = time.Since(began).Round(10 * time.Microsecond); err != nil || events != replayEvents {
				return errors.Join(err, fmt.Errorf("a replay gave %d events, not %d", events, replayEvents))
			}
		}
		first := took[0]
		slices.Sort(took)
		log.Printf("cold replay of %d events spread over 1/%d of the history: the first %v, p50 %v, longest %v of %d",
			replayEvents, spread, first, took[len(took)/2], took[len(took)-1], len(took))
	}
	return nil
}

// readAll reads page after page, and counts the events and their payloads' bytes.
func readAll(read func(client.ReadOptions) (client.Page, error)) (events int, bytes int64, _ error) {
	for after := client.Cursor(""); ; {
		page, err := read(client.ReadOptions{After: after})
		for i := range page.Events {
			events, bytes = events+1, bytes+int64(len(page.Events[i].Data))
		}
		if err != nil || !page.More {
			return events, bytes, err
		}
		after = page.Cursor()
	}
}

func (r *rig) readColdShard(ctx context.Context) error {
	began := time.Now()
	events, bytes, err := readAll(func(o client.ReadOptions) (client.Page, error) { return r.client.ReadShard(ctx, largeShard, o) })
	log.Printf("a cold shard in order: %d events and %d MB of payloads, at %.0f MB/s", events, bytes/1e6, megabytesPerSecond(bytes, began))
	return err
}

// refill times an empty node from its start until the cluster has nothing left to repair.
func (r *rig) refill(ctx context.Context) error {
	n := r.cluster.Node(2)
	n.Kill()
	if err := os.RemoveAll(n.Dir); err != nil {
		return err
	}
	began := time.Now()
	if err := errors.Join(r.cluster.Boot(ctx), r.cluster.WaitRepaired(ctx)); err != nil {
		return err
	}
	packs, _ := sizeOf(filepath.Join(n.Dir, "packs"))
	pages, _ := sizeOf(filepath.Join(n.Dir, "log"))
	log.Printf("refill: %d MB of packs and %d MB of log in %v, at %.0f MB/s",
		packs/1e6, pages/1e6, time.Since(began).Round(time.Millisecond), megabytesPerSecond(packs+pages, began))
	return nil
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
