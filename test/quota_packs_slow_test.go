//go:build slow

package test

import (
	"crypto/rand"
	"encoding/hex"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestAQuotaTrimsNothingForEventsThatWerePackedTwice(t *testing.T) {
	t.Parallel()
	page, err := packEventsTwice(t, "trim").ownClient().ReadLast(deadline(t), "logs/a", 1000, 0)
	if check(t, err); len(page.Events) != 305 {
		t.Errorf("%d of 305 events are left, at 81%% of the quota", len(page.Events))
	}
}

func TestAQuotaRefusesNothingForEventsThatWerePackedTwice(t *testing.T) {
	t.Parallel()
	_, err := packEventsTwice(t, "refuse").ownClient().Append(deadline(t), "logs/a", make([]byte, 100_000))
	check(t, err)
}

// packEventsTwice fills a quota to 81%, and has it counted again. A small pack is written again with the next, and an older table still lists it.
func packEventsTwice(t *testing.T, whenFull string) cluster {
	nodes := clustertest.Start(t, localcluster.Config{Shards: 1, Args: []string{"--pack-after", "8s"}})
	c := cluster{nodes, shell{t, nodes.Addrs()}}
	own := c.ownClient()
	c.run("namespace", "set", "logs/", "--quota", "1000000", "--when-full", whenFull, "--yes")
	add := func(stream string, count, size int) {
		_, err := own.Append(deadline(t), stream, slices.Repeat([][]byte{make([]byte, size)}, count)...)
		check(t, err)
	}
	pack := func(streams int, stream string, count, size int) {
		for range streams {
			name := make([]byte, 100)
			rand.Read(name)
			add("other/"+hex.EncodeToString(name), 1, 1)
		}
		add(stream, count, size)
		eventually(t, "the logs are packed", func() bool {
			logs, _ := filepath.Glob(filepath.Join(c.Dir(), "*/log/*.log"))
			return len(logs) == 0
		})
		time.Sleep(time.Second) // For their tables.
	}
	pack(2000, "other/bulk", 3, 1_000_000)
	pack(260, "other/bulk", 3, 1_000_000)
	pack(150, "logs/a", 5, 100_000)
	pack(0, "logs/a", 300, 1000)
	c.run("delete", "logs/unrelated")
	time.Sleep(6 * time.Second) // A trim would come within two.
	return c
}
