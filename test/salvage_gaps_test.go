package test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/archivetest"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/operator"
)

// These tests back up a data directory that lacks something which its cluster had.

func TestAStaleDirectorysRetentionDropsNoRestoredEvent(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	source.run("namespace", "set", "orders", "--retention", "2s")
	defer operator.New(source.ownClient()).HoldRetention(t.Context())() // So that a slow test has its event.
	source.run("append", "orders", "precious")
	source.untilSavedBy(source.Node(0), "precious")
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
	release := operator.New(own).HoldRetention(t.Context())
	target.run("restore", files[0], "--unsure", "keep")
	if events := target.read("orders"); len(events) != 1 {
		t.Fatalf("the restore gave %+v", events)
	}
	release()
	for range 150 {
		page, err := own.Read(deadline(t), "orders", client.ReadOptions{})
		if check(t, err); len(page.Events) == 0 {
			t.Fatal("the restored event is gone")
		}
		time.Sleep(100 * time.Millisecond)
	}

	heir := startCluster(t, localcluster.Config{})
	heir.run("restore", target.backUp())
	heir.start("confirm-recovery").fails("add --yes")
	target.run("confirm-recovery", "--yes")
	eventually(t, "the confirmed retention drops the event", func() bool { return len(target.read("orders")) == 0 })
}

func TestABackupOfADirectoryHasWhatItGaveUpToTheArchive(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source, file := startCluster(t, localcluster.Config{Args: archivetest.Flags(url)}), filepath.Join(t.TempDir(), "backup")
	events := archivetest.Evict(t, source.Cluster, source.ownClient())
	events = append(events, []byte("newest"))
	source.run("append", "orders", "newest")
	localcluster.Kill(source.Nodes()...)
	backUp := []string{"backup", file, "--data", source.Node(0).Dir, "--data", source.Node(1).Dir, "--data", source.Node(2).Dir}
	source.start(backUp...).fails("add --from-archive")
	source.run(append(backUp, "--from-archive", url)...)

	target := startCluster(t, localcluster.Config{})
	target.run("restore", file, "--unsure", "keep")
	page, err := target.ownClient().ReadLast(deadline(t), "orders", len(events)+1, 0)
	if check(t, err); !slices.EqualFunc(page.Events, events, func(e client.Event, data []byte) bool { return bytes.Equal(e.Data, data) }) {
		t.Errorf("%d events were restored, of %d", len(page.Events), len(events))
	}
}

func TestABackupLeavesADirectoryWithoutAnIdentityAsItIs(t *testing.T) {
	t.Parallel()
	source := startCluster(t, localcluster.Config{})
	source.run("append", "orders", "precious")
	localcluster.Kill(source.Nodes()...)
	dir := source.Node(0).Dir
	check(t, errors.Join(os.Remove(filepath.Join(dir, "identity.0")), os.Remove(filepath.Join(dir, "identity.1"))))
	before, _ := filepath.Glob(filepath.Join(dir, "*"))
	source.start("backup", filepath.Join(t.TempDir(), "backup"), "--data", dir).fails("no backup was made")
	if after, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(before, after) {
		t.Errorf("the directory had %q, and has %q", before, after)
	}
}
