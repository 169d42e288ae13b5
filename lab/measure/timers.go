package main

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
)

// timers sets a crowd for one moment. Until then it measures what they cost while they are pending, and
// how late a steady flow of others fires. Last it measures appends and renewals while the crowd fires.
func timers(ctx context.Context) error {
	const nodes, shards, calm = 3, 64, 12 * time.Second
	r, err := startRig(ctx, nodes, shards)
	if err != nil {
		return err
	}
	defer r.close()
	beside := func(what string, meanwhile func() error) error {
		err := r.probeWaits(ctx, what, meanwhile)
		log.Printf("%s: a node takes %d MB", what, r.cluster.Usage().RSS/nodes/1e6)
		return err
	}
	wait := func(d time.Duration) func() error {
		return func() error {
			time.Sleep(d)
			return nil
		}
	}
	time.Sleep(3 * time.Second)
	if err := beside("without timers", wait(calm)); err != nil {
		return err
	}

	began := time.Now()
	due := began.Add(*crowdDue)
	if err := r.setTimers(ctx, "crowd/", *crowd, func(int) time.Time { return due }); err != nil {
		return err
	}
	log.Printf("set %d timers at %.0f a second, and a node takes %d MB", *crowd, float64(*crowd)/time.Since(began).Seconds(), r.cluster.Usage().RSS/nodes/1e6)
	if err := r.restart(ctx, r.cluster.Nodes()...); err != nil { // A node keeps the memory that the garbage of that burst took.
		return err
	}
	time.Sleep(calm / 2)
	before := r.checkpoints()
	for range 3 {
		if err := beside("with the crowd pending", wait(calm)); err != nil {
			return err
		}
	}
	log.Printf("in %v a node wrote checkpoints of %.1f MB, and it has %.1f MB of them", 3*calm, r.checkpoints().since(before)/1e6, before.since(nil)/1e6)
	if needed := time.Since(began) + steadyLead + steadyTime + time.Second; needed > *crowdDue {
		return fmt.Errorf("the steady timers would wait behind the crowd: raise -crowd-due above %v", needed)
	}
	if err := r.steadyTimers(ctx); err != nil {
		return err
	}
	time.Sleep(time.Until(due))
	return beside("while the crowd fires", func() error {
		for {
			time.Sleep(200 * time.Millisecond)
			if left, err := r.client.ListTimers(ctx, client.TimerQuery{Limit: 1}); err != nil || len(left.Timers) == 0 {
				log.Printf("the crowd took %v to fire", time.Since(due).Round(time.Millisecond))
				return err
			}
		}
	})
}

// setTimers sets one in each of n streams. Its payload has 32 bytes, and begins with its time.
func (r *rig) setTimers(ctx context.Context, prefix string, n int, at func(i int) time.Time) error {
	const callers = 1024
	setting, ctx := errgroup.WithContext(ctx)
	for caller := range callers {
		setting.Go(func() error {
			for i := caller; i < n; i += callers {
				due := at(i).Truncate(time.Millisecond)
				stream := fmt.Sprintf("%s%016x", prefix, uint64(i)*0x9e3779b97f4a7c15)
				if _, err := r.client.SetTimer(ctx, stream, "timeout", due, fmt.Appendf(nil, "%-32d", due.UnixMilli()), client.TimerOptions{}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return setting.Wait()
}

// The steady timers fall due for steadyTime, which begins steadyLead after the first is set.
const steadyLead, steadyTime = 6 * time.Second, 10 * time.Second

// steadyTimers prints how long after their time a watcher gets timers that fall due at a steady rate.
func (r *rig) steadyTimers(ctx context.Context) error {
	const perSecond, seconds = 20_000, int(steadyTime / time.Second)
	watcher, err := r.client.WatchStreams(ctx, "steady/", client.WatchOptions{})
	if err != nil {
		return err
	}
	defer watcher.Close()
	var late, dated []time.Duration
	watching, ctx := errgroup.WithContext(ctx)
	watching.Go(func() error {
		for len(late) < perSecond*seconds {
			e, err := watcher.Next(ctx)
			if err != nil {
				return err
			}
			if due, err := strconv.ParseInt(strings.TrimSpace(string(e.Data)), 10, 64); err == nil {
				late = append(late, time.Since(time.UnixMilli(due)).Round(time.Microsecond))
				dated = append(dated, e.Time.Sub(time.UnixMilli(due)))
			}
		}
		return nil
	})
	first := time.Now().Add(steadyLead)
	watching.Go(func() error {
		err := r.setTimers(ctx, "steady/", perSecond*seconds, func(i int) time.Time { return first.Add(time.Duration(i) * time.Second / perSecond) })
		log.Printf("setting the steady ones took %v", (time.Since(first) + steadyLead).Round(time.Millisecond))
		return err
	})
	if err := watching.Wait(); err != nil {
		return err
	}
	printWaits(fmt.Sprintf("%d timers a second, from their time to a watcher", perSecond), late)
	log.Printf("the least of those is %v", late[0])
	printWaits("from their time to that of their event", dated)
	return nil
}

// probeWaits prints the waits of 10,000 appends and 200 renewals a second, for as long as meanwhile takes.
func (r *rig) probeWaits(ctx context.Context, what string, meanwhile func() error) error {
	lease, err := r.client.RegisterOnce(ctx, client.Instance{Service: "probe", Name: "a", TTL: time.Minute}, false)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var appends, renewals []time.Duration
	timed := func(waits *[]time.Duration, call func() error) func() error {
		began := time.Now()
		return func() error {
			err := call()
			mu.Lock()
			defer mu.Unlock()
			*waits = append(*waits, time.Since(began).Round(time.Microsecond))
			return err
		}
	}
	var calls errgroup.Group
	done, event := make(chan struct{}), make([]byte, 256)
	calls.Go(func() error {
		defer close(done)
		return meanwhile()
	})
	ticks := time.NewTicker(time.Millisecond)
	defer ticks.Stop()
	for tick := 0; ; tick++ {
		select {
		case <-ticks.C:
		case <-done:
			err := calls.Wait()
			printWaits(what+", appends", appends)
			printWaits(what+", renewals", renewals)
			return err
		}
		for i := range 10 {
			calls.Go(timed(&appends, func() error { return errOf(r.client.Append(ctx, fmt.Sprint("probe/", (10*tick+i)%1000), event)) }))
		}
		if tick%5 == 0 {
			calls.Go(timed(&renewals, func() error { return r.client.Renew(ctx, "probe", "a", lease.Incarnation()) }))
		}
	}
}

// checkpointFiles has those of one node, by name.
type checkpointFiles map[string]fs.FileInfo

func (r *rig) checkpoints() checkpointFiles {
	files := checkpointFiles{}
	_ = filepath.Walk(r.cluster.Node(0).Dir, func(path string, info fs.FileInfo, err error) error { // A file may go meanwhile.
		if err == nil && !info.IsDir() && strings.Contains(path, "checkpoint") {
			files[path] = info
		}
		return nil
	})
	return files
}

// since returns the size of those that have been written since an earlier look.
func (files checkpointFiles) since(earlier checkpointFiles) (bytes float64) {
	for path, info := range files {
		if old := earlier[path]; old == nil || !old.ModTime().Equal(info.ModTime()) {
			bytes += float64(info.Size())
		}
	}
	return bytes
}
