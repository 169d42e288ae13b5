package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/bench"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
)

const oldEventBytes = 160

// An agedCluster has closed epochs, perhaps none, each with one event.
type agedCluster struct {
	past
	config localcluster.Config
	// streams has a stream of each shard.
	streams []string
	result  *report.Report
}

// epochs runs a workload on a new cluster and on one with many closed epochs. They
// run at the same time, so that whatever else the machine does falls on both.
func epochs(ctx context.Context) error {
	w, err := workload.Load(*workloadFile)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tideline-epochs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	young := newAgedCluster(filepath.Join(dir, "new"), *firstPort, w.Shards, 0)
	old := newAgedCluster(filepath.Join(dir, "old"), *firstPort+3, w.Shards, *closedEpochs)
	both := []*agedCluster{young, old}

	for _, c := range both {
		if err := c.prepare(ctx); err != nil {
			return err
		}
	}
	var running errgroup.Group
	for _, c := range both {
		running.Go(func() error { return c.play(ctx, w) })
	}
	if err := running.Wait(); err != nil {
		return err
	}
	for i, e := range old.result.Events {
		log.Printf("old against new: longest wait at the %s, %.2f times", e.Do, e.LongestAppendWait/young.result.Events[i].LongestAppendWait)
	}
	log.Printf("old against new: memory, %.2f times", old.result.ServerRSS/young.result.ServerRSS)
	for _, c := range both {
		if err := c.restartAndRead(ctx); err != nil {
			return err
		}
	}
	return nil
}

func newAgedCluster(dir string, port, shards, epochs int) *agedCluster {
	c := &agedCluster{config: localcluster.Config{Binary: *program, Dir: dir, Port: port}, streams: make([]string, shards)}
	c.past = past{shards: shards, retention: timing.Retention, epochs: epochs, recordsEach: 1, recordAt: c.oldEvent}
	for i, named := 0, 0; named < shards; i++ {
		name := fmt.Sprint("old-", i)
		if shard := api.ShardOf(name, shards); c.streams[shard] == "" {
			c.streams[shard] = name
			named++
		}
	}
	return c
}

// oldEvent returns an event that begins with its own offset.
func (c *agedCluster) oldEvent(shard record.ShardID, offset record.Offset) record.Record {
	data := make([]byte, oldEventBytes)
	binary.BigEndian.PutUint64(data, uint64(offset))
	sequence := uint64(offset) + 1
	return record.New(record.Event, c.streams[shard], record.Origin{Producer: 1, Sequence: sequence, Floor: sequence}, false, data)
}

func (c *agedCluster) say(format string, args ...any) {
	log.Printf("%d closed epochs: %s", c.shards*c.epochs, fmt.Sprintf(format, args...))
}

// prepare writes the past, and runs the nodes until they have saved checkpoints, as
// those that had lived through it would have.
func (c *agedCluster) prepare(ctx context.Context) error {
	m, err := c.write(c.config)
	if err != nil {
		return err
	}
	c.say("the map takes %d bytes", len(m.Encode()))
	r, err := startRepairedRig(ctx, c.config)
	if err != nil {
		return err
	}
	defer r.close()
	if c.epochs > 0 {
		time.Sleep(checkpointsSavedWithin)
	}
	return nil
}

// A shard's first checkpoint may be from the middle of its replay. checkpointsSavedWithin
// is ample for the next to fall due, and for a node to save 256 of them at its usual pace.
const checkpointsSavedWithin = timing.CheckpointAfter + 10*time.Second

func (c *agedCluster) play(ctx context.Context, w *workload.Workload) error {
	r, err := bench.Run(ctx, bench.Config{Workload: w, Binary: c.config.Binary, Dir: c.config.Dir, Port: c.config.Port})
	if err != nil {
		return err
	}
	c.result = r
	c.say("%d of %d appends acknowledged, p99 %.0f ms, longest wait %.0f ms; the nodes took %.2f cores and at most %.0f MB",
		r.AppendsAcked, r.AppendsDue, r.AppendP99, r.LongestAppendWait, r.ServerCores, r.ServerRSS)
	for _, e := range r.Events {
		c.say("%s at %.0f s: longest wait %.0f ms, %d epoch changes", e.Do, e.At, e.LongestAppendWait, e.EpochChanges)
	}
	if r.Failed() {
		return fmt.Errorf("the run failed: %v %v", r.Findings, r.Problems)
	}
	return nil
}

// restartAndRead times a restart without load, and then checks every old event.
func (c *agedCluster) restartAndRead(ctx context.Context) error {
	r, err := startRepairedRig(ctx, c.config)
	if err != nil {
		return err
	}
	defer r.close()
	if err := r.restart(ctx, r.cluster.Node(1)); err != nil {
		return err
	}
	began := time.Now()
	err = inParallel(ctx, c.shards, 16, func(ctx context.Context, shard int) error {
		return c.checkOldEvents(ctx, r.client, c.streams[shard])
	})
	if err != nil {
		return err
	}
	c.say("every old event was read back, with its epoch, in %v", time.Since(began).Round(time.Millisecond))
	return nil
}

func (c *agedCluster) checkOldEvents(ctx context.Context, reader *client.Client, stream string) error {
	var next uint64
	for after, more := client.Cursor(""), true; more; {
		page, err := reader.Read(ctx, stream, client.ReadOptions{After: after})
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			if written := binary.BigEndian.Uint64(e.Data); written != next || e.Offset != next || e.Epoch != next+1 {
				return fmt.Errorf("%s: wanted event %d in epoch %d, and got event %d at offset %d in epoch %d", stream, next, next+1, written, e.Offset, e.Epoch)
			}
			next++
		}
		after, more = page.Cursor(), page.More
	}
	if next != uint64(c.epochs) {
		return fmt.Errorf("%s has %d events, not %d", stream, next, c.epochs)
	}
	return nil
}
