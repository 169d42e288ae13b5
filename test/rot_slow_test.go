//go:build slow

package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestADrainSavesTheOnlyCopyThatHasNotRotted(t *testing.T) {
	t.Parallel()
	const events = 100
	nodes := clustertest.Start(t, localcluster.Config{Shards: 1, Args: []string{"--pack-after", "1s"}})
	c := cluster{nodes, shell{t, nodes.Addrs()[:2]}}
	own, batch := c.ownClient(), make([][]byte, events)
	for i := range batch {
		batch[i] = []byte(rand.Text())
	}
	_, err := own.Append(deadline(t), "orders", batch...)
	check(t, err)
	eventually(t, "the logs are packed", func() bool {
		logs, _ := filepath.Glob(filepath.Join(c.Dir(), "*/log/*.log"))
		packs, _ := filepath.Glob(filepath.Join(c.Dir(), "*/packs/*/*.pack"))
		return len(logs) == 0 && len(packs) >= 3
	})
	for _, n := range c.Nodes()[:2] {
		eventually(t, "a pack has rotted", func() bool { return rotPacks(n) })
	}

	sound := c.Node(2)
	_, err = c.Add()
	check(t, err)
	check(t, c.WaitServing(deadline(t)))
	eventually(t, "every node knows of the new one", func() bool {
		return !slices.ContainsFunc(c.Statuses(deadline(t)), func(s *api.NodeStatus) bool { return len(s.GetMembers()) < 4 })
	})
	c.run("node", "drain", sound.Addr)
	sound.Kill()
	page, err := own.ReadLast(deadline(t), "orders", 2*events, 0)
	if check(t, err); len(page.Events) != events {
		t.Errorf("%d of %d events are left", len(page.Events), events)
	}
}

// rotPacks overwrites the middle of each, and reports whether there was any.
func rotPacks(n *localcluster.Node) (rotted bool) {
	packs, _ := filepath.Glob(filepath.Join(n.Dir, "packs/*/*.pack"))
	for _, path := range packs {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return false // It has been packed again.
		}
		defer f.Close()
		info, err := f.Stat()
		if err == nil {
			_, err = f.WriteAt([]byte("rotted"), info.Size()/2)
		}
		rotted = err == nil
	}
	return rotted
}
