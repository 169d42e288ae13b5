//go:build slow

package backup

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestASlowBackupHasAnEventThatWasRetainedWhenItBegan(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1, Retention: time.Second})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	// On a busy machine the event may be gone before the backup begins, which shows nothing.
	for retained := false; !retained; {
		ack, err := c.Append(t.Context(), "s", []byte("x"))
		check(t, err)
		began, copied := false, false
		check(t, Take(t.Context(), c, ReadAhead, func(part *api.BackupPart) error {
			if page := part.GetPage(); page != nil && !began {
				began, retained = true, page.Horizon <= ack.Offset
				outlast(t, c, ack.Offset)
			}
			for _, e := range part.GetPage().GetEvents() {
				copied = copied || e.Offset == ack.Offset
			}
			return nil
		}))
		if retained && !copied {
			t.Error("the backup lacks an event that was retained when it began")
		}
	}
}

// outlast waits until retention has removed an offset of the only shard, or has plainly been held up.
func outlast(t *testing.T, c *client.Client, offset uint64) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		page, err := c.ReadShard(t.Context(), 0, client.ReadOptions{Limit: 1})
		if err == nil && page.Horizon > offset {
			return
		}
	}
}

// The backups are slow enough for several steps of retention. One outlasts a hold that isn't renewed, and the store's leader.
func TestSteadyRetentionOvertakesNoBackupAndGoesOnAfterwards(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Shards: 4, Retention: time.Second})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	var load sync.WaitGroup
	defer load.Wait()
	defer c.Close()
	load.Go(func() {
		for i, err := 0, error(nil); err == nil; i++ {
			_, err = c.Append(t.Context(), fmt.Sprint(i%32), []byte("x"))
			time.Sleep(10 * time.Millisecond)
		}
	})
	take := func(stall func()) Contents {
		var contents Contents
		check(t, Take(t.Context(), c, ReadAhead, func(part *api.BackupPart) error {
			if len(part.GetPage().GetEvents()) > 0 && contents.Events == 0 {
				stall()
			}
			return contents.add(part)
		}))
		if contents.Overtaken > 0 {
			t.Errorf("retention overtook %d shards", contents.Overtaken)
		}
		return contents
	}
	outlast(t, c, 0)
	for range 8 {
		take(func() { time.Sleep(time.Second) })
	}
	last := take(func() {
		leader, err := cluster.Leader(t.Context())
		check(t, err)
		leader.Kill()
		time.Sleep(40 * time.Second)
	})
	outlast(t, c, last.shards[0].horizon)
	if page, err := c.ReadShard(t.Context(), 0, client.ReadOptions{Limit: 1}); err == nil && page.Horizon <= last.shards[0].horizon {
		t.Errorf("the horizon is still %d", page.Horizon)
	}
}
