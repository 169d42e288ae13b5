//go:build slow

package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestARepairInProgressBringsBackNoDeletedStream(t *testing.T) {
	t.Parallel()
	const streams, events = 8, 100
	c := startCluster(t, localcluster.Config{Shards: 4, Args: []string{"--pack-after", "1s", "--repair-rate", "256KiB/s"}})
	own, secret := c.ownClient(), rand.Text()
	for i := range streams {
		batch := make([][]byte, events)
		for j := range batch {
			batch[j] = []byte(strings.Repeat(rand.Text(), 40))
		}
		_, err := own.Append(deadline(t), fmt.Sprint("kept/", i), batch...)
		check(t, err)
		_, err = own.Append(deadline(t), fmt.Sprint("gone/", i), []byte(secret))
		check(t, err)
	}
	eventually(t, "the logs are packed", func() bool {
		logs, _ := filepath.Glob(filepath.Join(c.Dir(), "*/log/*.log"))
		return len(logs) == 0
	})

	emptied := c.Node(2)
	emptied.Kill()
	check(t, os.RemoveAll(emptied.Dir))
	check(t, emptied.Start())
	eventually(t, "repair has begun", func() bool {
		status, _ := emptied.Status(deadline(t))
		return status.GetRepairLimitedBy() != "" || status.GetCounters()["pack_copied"] > 0
	})
	c.run("delete", "--prefix", "gone/", "--yes")
	check(t, c.WaitRepaired(deadline(t)))
	awaitOffDisks(t, c.Dir(), secret)

	for _, other := range c.Nodes()[:2] { // Afterwards no disk has an event that has not been through a repair.
		other.Kill()
		check(t, os.RemoveAll(other.Dir))
		c.restart(other)
	}
	for i := range streams {
		c.expect("", fmt.Sprint("gone/", i))
		if kept := c.read(fmt.Sprint("kept/", i)); len(kept) != events {
			t.Errorf("%d of %d events of a kept stream are left", len(kept), events)
		}
	}
}
