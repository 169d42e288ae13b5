package released

import (
	"context"

	"github.com/harborline/tideline/client"
)

// This file is for fixtures of the kind "tasks", which need cluster version 4. Like
// manifest.go, it is also compiled in the old version's tree.

// TasksFile has the Tasks of such a fixture. Its archive is in ArchiveDir, and is finished.
const TasksFile = "tasks.json"

// TaskGroup consumes TaskStreams. One of its events is parked, and that of DelayedStream has asked for a delay of a day.
const TaskGroup, TaskStreams, DelayedStream = "runner", "runs/", "runs/delayed"

// Tasks is what a cluster with timers and long tasks holds.
type Tasks struct {
	Timers []Timer
	// Streams has the events of timers that have fired, among others.
	Streams []Stream
	// Parked has the stream and error of each parked event.
	Parked []string
	// Unhandled has the data of each event that TaskGroup has yet to get, but for DelayedStream's, sorted. ReadTasks leaves it out.
	Unhandled []string
	// Era is the last in which it uploaded anything. ReadTasks leaves it out.
	Era uint64
}

// A Timer is one that is pending.
type Timer struct {
	Stream, ID, Data string
	AtMs             int64
	Headers          map[string]string `json:",omitempty"`
}

// ReadTasks needs a client that has every right.
func ReadTasks(ctx context.Context, c *client.Client) (all Tasks, _ error) {
	for q, more := (client.TimerQuery{}), true; more; more = q.After != "" {
		page, err := c.ListTimers(ctx, q)
		if err != nil {
			return all, err
		}
		for _, t := range page.Timers {
			all.Timers = append(all.Timers, Timer{t.Stream, t.ID, string(t.Data), t.At.UnixMilli(), t.Headers})
		}
		q.After = page.Next
	}
	for _, name := range []string{"runs/1", "runs/2", "runs/parked", DelayedStream, "alarms/fired", "alarms/deleted"} {
		stream, err := readWhole(ctx, c, name)
		if err != nil {
			return all, err
		}
		all.Streams = append(all.Streams, stream)
	}
	parked, err := c.Parked(ctx, TaskGroup, client.ParkedFilter{})
	for _, p := range parked {
		all.Parked = append(all.Parked, p.Stream+": "+p.Error)
	}
	return all, err
}
