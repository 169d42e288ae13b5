package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
)

// meter records what some processes use, about every second until the load
// ends. On a busy disk, read itself can take much longer than that.
func meter(ctx context.Context, c load.Config, role history.Role, read func() localcluster.Usage) {
	c.Clock.SleepUntil(ctx, 0)
	from, before := c.Clock.Now(), read()
	for from < c.Plan.End() && c.Clock.SleepUntil(ctx, min(from+time.Second, c.Plan.End())) {
		to := c.Clock.Now()
		now, used := read(), make([]uint64, history.UsedFields)
		now.CPU, now.Written = max(now.CPU, before.CPU), max(now.Written, before.Written)
		used[history.UsedCPU], used[history.UsedWritten] = uint64(now.CPU-before.CPU), now.Written-before.Written
		used[history.UsedRSS], used[history.UsedDisk] = now.RSS, now.Disk
		c.Recorder.Lane(0).Add(&history.Record{Op: history.Usage, Role: role, Due: from, Got: to, Members: used})
		from, before = to, now
	}
}

// ownUsage is zero where the operating system doesn't say.
func ownUsage() localcluster.Usage {
	usage, _ := localcluster.ProcessUsage(os.Getpid())
	return usage
}

// timeFsync returns the 99th percentile of a bare 4 KiB write and sync in dir.
func timeFsync(dir string) (p99 time.Duration, err error) {
	const tries, limit = 300, 2 * time.Second
	file, err := os.CreateTemp(dir, "fsync-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()

	block := make([]byte, 4<<10)
	rand.Read(block)
	var took []time.Duration
	for began := time.Now(); len(took) < tries && time.Since(began) < limit; {
		start := time.Now()
		if _, err := file.Write(block); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	return took[len(took)*99/100], nil
}
