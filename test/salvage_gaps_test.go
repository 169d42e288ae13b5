package test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/archivetest"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// These tests back up a data directory that lacks something which its cluster had.

func TestAStaleDirectorysRetentionDropsNoRestoredEvent(t *testing.T) {
	if knownbug.Expect(t, "stale-directory-restores-an-old-retention", `the restored event is gone`) {
		return
	}
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	source.run("namespace", "set", "orders", "--retention", "2s")
	defer source.ownClient().HoldRetention(t.Context())() // So that a slow test has its event.
	source.run("append", "orders", "precious")
	source.closeEpochsOf("orders")
	check(t, source.WaitRepaired(deadline(t)))
	source.Node(0).Kill()
	source.run("namespace", "set", "orders", "--retention", "90d")
	// It fails, and names the file otherwise, if the node had just left some shard's replicas.
	output, err := exec.CommandContext(deadline(t), clustertest.Binary(t), "backup", file, "--data", source.Node(0).Dir).CombinedOutput()
	files, _ := filepath.Glob(file + "*")
	if len(files) != 1 {
		t.Fatalf("the backup gave %v: %s", err, output)
	}

	target := startCluster(t, localcluster.Config{})
	own := target.ownClient()
	release := own.HoldRetention(t.Context())
	target.run("restore", files[0], "--unsure", "keep")
	if events := target.read("orders"); len(events) != 1 {
		t.Fatalf("the restore gave %+v", events)
	}
	release()
	for range 300 {
		page, err := own.Read(deadline(t), "orders", client.ReadOptions{})
		if check(t, err); len(page.Events) == 0 {
			t.Fatal("the restored event is gone")
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestABackupOfADirectoryHasWhatItGaveUpToTheArchive(t *testing.T) {
	if knownbug.Expect(t, "directory-backup-lacks-archived-events", `some records are missing from what was given`) {
		return
	}
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{Args: archivetest.Flags("file://" + t.TempDir())}), filepath.Join(t.TempDir(), "backup")
	events := archivetest.Evict(t, source.Cluster, source.ownClient())
	localcluster.Kill(source.Nodes()...)
	source.run("backup", file, "--data", source.Node(0).Dir, "--data", source.Node(1).Dir, "--data", source.Node(2).Dir)

	target := startCluster(t, localcluster.Config{})
	target.run("restore", file, "--unsure", "keep")
	page, err := target.ownClient().Read(deadline(t), "orders", client.ReadOptions{Limit: 1})
	if check(t, err); len(page.Events) == 0 || !bytes.Equal(page.Events[0].Data, events[0]) {
		t.Error("the first event was not restored")
	}
}
