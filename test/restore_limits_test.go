//go:build slow

package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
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
	restore.fails("The cluster has the rest")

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

// The cluster stands still just as the last event is in, before its limit has acted.
func TestARestoreWaitsForALimitThatIsSlowToAct(t *testing.T) {
	t.Parallel()
	const batches, batch = 18, 100
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{Args: []string{"--max-bytes", "16MiB"}})
	old, own, quiet := source.ownClient(), target.ownClient(), nameInShard("s", 0)
	source.run("append", quiet, "only")
	for range 64 { // These put it in the backup's first round.
		check(t, errOf(old.RegisterOnce(t.Context(), client.Instance{Service: quiet, Name: "a"}, false)))
	}
	for range batches {
		check(t, errOf(old.Append(t.Context(), nameInShard("s", 1), slices.Repeat([][]byte{make([]byte, 10_000)}, batch)...)))
	}
	restore := target.start("restore", source.backUp())
	eventually(t, "the last event is in", func() bool {
		page, err := own.ReadLast(t.Context(), nameInShard("s", 1), 1, 0)
		return err == nil && page.End >= batches*batch
	})
	time.Sleep(100 * time.Millisecond) // For the restore to have its acknowledgement.
	for _, n := range target.Nodes() {
		n.Pause()
	}
	time.Sleep(4 * time.Second)
	for _, n := range target.Nodes() {
		n.Resume()
	}
	restore.fails("--max-bytes")
}

// The backup is so slow that the limit removes all that the shard had when it began.
func TestABackupThatRetentionOvertakesHasTheNewestEvents(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{Args: []string{"--max-bytes", "16MiB"}}), startCluster(t, localcluster.Config{})
	old, stream := source.ownClient(), nameInShard("s", 0)
	fill := func() client.Ack {
		ack, err := old.Append(t.Context(), stream, slices.Repeat([][]byte{make([]byte, 10_000)}, 100)...)
		check(t, err)
		return ack
	}
	fill()
	last := fill()
	overtake := sync.OnceFunc(func() {
		for range 32 {
			fill()
		}
		eventually(t, "the limit has removed the first events", func() bool {
			page, err := old.ReadShard(t.Context(), 0, client.ReadOptions{Limit: 1})
			return err == nil && page.Horizon >= last.Offset+100
		})
		source.run("append", stream, "newest")
	})
	var parts []*api.BackupPart
	check(t, backup.Take(t.Context(), old, backup.ReadAhead, func(part *api.BackupPart) error {
		if parts = append(parts, part); len(part.GetPage().GetEvents()) > 0 {
			overtake()
		}
		return nil
	}))
	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	check(t, err)
	defer file.Close()
	check(t, errOf(backup.Write(file, func() (part *api.BackupPart, _ error) {
		part, parts = parts[0], parts[1:]
		return part, nil
	}, func(*backup.Contents) {})))
	restore := target.start("restore", file.Name())
	restore.finish(0)
	if said := restore.stderr.String(); !strings.Contains(said, "oldest events of 1 shards before the backup") {
		t.Errorf("the backup lacks events that were retained when it began, and the restore said %q", said)
	}
	target.expect("newest", stream, "--last", "1")
}

// Each token stays within its share of the shard, but together they have more than one may.
func TestAnAdminCanRestoreAllTenantsCursors(t *testing.T) {
	source := startSecure(t, leastState)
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
	target := startSecure(t, leastState)
	t.Setenv("TIDELINE_CA", target.CA())
	t.Setenv("TIDELINE_TOKEN", target.root)
	target.run("restore", file)
}
