//go:build slow

package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// The backup is three times what --max-bytes keeps. One shard has just one event.
func TestARestoreUnderALimitKeepsEveryShardsNewestEvents(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{Args: []string{"--max-bytes", "16MiB"}})
	old := source.ownClient()
	for shard := range uint32(shards) {
		for range 16 * min(shard, 1) {
			check(t, errOf(old.Append(t.Context(), nameInShard("s", shard), slices.Repeat([][]byte{make([]byte, 10_000)}, 100)...)))
		}
		source.run("append", nameInShard("s", shard), "newest")
	}
	restore := target.start("restore", source.backUp())
	restore.finish(0)

	own := target.ownClient()
	eventually(t, "the limit has trimmed the log", func() bool {
		page, err := own.ReadShard(t.Context(), 1, client.ReadOptions{Limit: 1})
		return err == nil && page.Horizon > 0
	})
	time.Sleep(5 * time.Second)
	for shard := range uint32(shards) {
		target.expect("newest", nameInShard("s", shard), "--last", "1")
	}
	if said := restore.stderr.String(); !strings.Contains(said, "--max-bytes") {
		t.Errorf("events were removed, and the restore said only %q", said)
	}
}

// A shard's only event lies far back in its log, so it is among the oldest.
func TestARestoreFailsIfALimitEmptiesAShard(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{Args: []string{"--max-bytes", "16MiB"}})
	old, quiet := source.ownClient(), nameInShard("s", 0)
	source.run("append", quiet, "only")
	for range 48 {
		check(t, errOf(old.RegisterOnce(t.Context(), client.Instance{Service: quiet, Name: "a"}, false)))
		check(t, errOf(old.Append(t.Context(), nameInShard("s", 1), slices.Repeat([][]byte{make([]byte, 10_000)}, 100)...)))
	}
	target.start("restore", source.backUp()).fails("--max-bytes")
}

// Each token stays within its share of the shard, but together they have more than one may.
func TestAnAdminCanRestoreAllTenantsCursors(t *testing.T) {
	source := startSecure(t, localcluster.Config{})
	cluster, err := source.admin.Cluster(deadline(t))
	check(t, err)
	for _, tenant := range []string{"a/", "b/"} {
		own := source.connect(source.token(tenant[:1], client.Rights{Write: []string{tenant}}))
		var saving sync.WaitGroup
		for worker := range 64 {
			saving.Go(func() {
				var err error
				for i := 0; err == nil && (i < 3 || tenant == "a/"); i++ {
					_, err = own.SaveCursor(t.Context(), nameInShard(fmt.Sprintf("%s%d/%0230d/", tenant, worker, i), 0), cluster.CursorAt(0, 0))
				}
				if err != nil && !errors.Is(err, client.ErrStateFull) {
					t.Error(err)
				}
			})
		}
		saving.Wait()
	}
	t.Setenv("TIDELINE_CA", source.CA())
	t.Setenv("TIDELINE_TOKEN", source.root)
	file := source.backUp()
	target := startSecure(t, localcluster.Config{})
	t.Setenv("TIDELINE_CA", target.CA())
	t.Setenv("TIDELINE_TOKEN", target.root)
	target.run("restore", file)
}
