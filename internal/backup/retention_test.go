//go:build slow

package backup

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestASlowBackupHasAnEventThatWasRetainedWhenItBegan(t *testing.T) {
	if knownbug.Expect(t, "backup-lacks-events-that-age-out", `the backup lacks an event that was retained when it began`) {
		return
	}
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1, Retention: time.Second})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	// On a busy machine the event may be gone before the backup begins, which shows nothing.
	for retained := false; !retained; {
		ack, err := c.Append(t.Context(), "s", []byte("x"))
		check(t, err)
		began, copied := false, false
		check(t, Take(t.Context(), c, func(part *api.BackupPart) error {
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
