package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/bench/history"
	"github.com/harborline/tideline/internal/bench/load"
	"github.com/harborline/tideline/internal/localcluster"
)

// meter records what some processes use in each second of the run. The seconds
// are laid so that one begins as warm-up ends.
func meter(ctx context.Context, c load.Config, role history.Role, read func() localcluster.Usage) {
	from := c.Plan.Measured() % time.Second
	c.Clock.SleepUntil(ctx, from)
	for before := read(); from < c.Plan.End(); from += time.Second {
		if !c.Clock.SleepUntil(ctx, min(from+time.Second, c.Plan.End())) {
			return
		}
		now, used := read(), make([]uint64, history.UsedFields)
		now.CPU, now.Written = max(now.CPU, before.CPU), max(now.Written, before.Written)
		used[history.UsedCPU], used[history.UsedWritten] = uint64(now.CPU-before.CPU), now.Written-before.Written
		used[history.UsedRSS], used[history.UsedDisk] = now.RSS, now.Disk
		c.Recorder.Lane(0).Add(&history.Record{Op: history.Usage, Role: role, Due: from, Got: c.Clock.Now(), Members: used})
		before = now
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
