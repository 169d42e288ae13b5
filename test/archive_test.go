package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/archivetest"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestAnArchiveInADirectory(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "shared archive")
	c := startCluster(t, localcluster.Config{Args: archivetest.Flags("file://" + dir)})
	archivetest.Run(t, c.Cluster, func() { check(t, os.Rename(dir, dir+".away")) }, func() { check(t, os.Rename(dir+".away", dir)) })
}

func TestFlagsThatNameNoArchiveAreRefused(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{
		"--local 6h":                    "needs --archive",
		"--archive /mnt/archive":        "file:///DIR",
		"--archive file://mnt/archive":  "three slashes",
		"--archive file:///a --local 0": "leave it out",
	} {
		args := append([]string{"serve", "--data", t.TempDir(), "--listen", "127.0.0.1:1", "--join", "127.0.0.1:1"}, strings.Fields(flags)...)
		if output, err := exec.CommandContext(deadline(t), clustertest.Binary(t), args...).CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
			t.Errorf("%s gave %q, want %q", flags, output, want)
		}
	}
}

func TestARestartedClusterHoldsItsArchiveUntilItIsClaimed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Args: []string{"--archive", "file://" + t.TempDir()}})
	untilClaimSays := func(want string, flags ...string) {
		eventually(t, "a claim says "+want, func() bool {
			args := append([]string{"archive", "claim", "--addr", strings.Join(c.Addrs(), ",")}, flags...)
			output, _ := exec.CommandContext(deadline(t), clustertest.Binary(t), args...).CombinedOutput()
			return strings.Contains(string(output), want)
		})
	}
	untilClaimSays("nothing to claim", "--yes")
	localcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		check(t, n.Start())
	}
	untilClaimSays("still held")
	untilClaimSays("nothing to claim", "--yes")
}

// A restart of the whole cluster leaves just what a drill on a copy of its disks would.
func TestARestoreDoesNotGuessWhetherAnEraIsADrills(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	url := "file://" + dir
	source := startCluster(t, localcluster.Config{Args: []string{"--archive", url, "--pack-after", "200ms"}})
	archiveOne := func(event string) (era string) {
		source.run("append", "orders", event)
		eventually(t, "the event is in the archive", func() bool {
			packs, _ := filepath.Glob(filepath.Join(dir, "*/*/*.pack"))
			for _, pack := range packs {
				if contents, _ := os.ReadFile(pack); strings.Contains(string(contents), event) {
					era = strings.Split(filepath.Base(pack), "-")[2]
				}
			}
			return era != ""
		})
		return era
	}
	first := archiveOne("QZXJ-KVWP")
	localcluster.Kill(source.Nodes()...)
	for _, n := range source.Nodes() {
		check(t, n.Start())
	}
	second := archiveOne("7391_0846")
	source.start("archive", "discard", first, "--archive", url).fails("add --yes")
	source.start("archive", "discard", second, "--archive", url, "--yes").fails("the cluster's own era")
	localcluster.Kill(source.Nodes()...)

	target, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	target.start("restore", "--from-archive", url).fails(first)
	target.start("restore", "--check", "--from-archive", url).fails(second)
	target.start("backup", file, "--from-archive", url).fails("--era")
	target.run("restore", "--check", file+".era-"+second)
	target.run("restore", "--from-archive", url, "--era", first)
	if events := target.start("read", "orders").finish(1); len(events) != 1 {
		t.Errorf("before its loss, the first era has the events %v", events)
	}
}

func TestAnArchiveEndsInALossOnceWritesHaveResumed(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source := startCluster(t, localcluster.Config{Args: []string{"--archive", url}})
	source.run("append", "orders", "archived")
	source.start("archive", "finish").fails("add --yes")
	source.run("archive", "finish", "--yes")
	source.start("append", "orders", "refused").fails("tideline archive resume")
	source.run("archive", "resume")
	source.run("append", "orders", "never archived")
	localcluster.Kill(source.Nodes()...)

	target := startCluster(t, localcluster.Config{})
	restore := target.start("restore", "--from-archive", url)
	restore.finish(0)
	for _, want := range []string{"last archived events are from between", "shards end in a loss"} {
		if strings.Count(restore.stderr.String(), want) != 1 {
			t.Errorf("the restore should say %q once:\n%s", want, &restore.stderr)
		}
	}
	events := target.start("read", "orders").finish(1)
	if len(events) != 1 || events[0].Data != "archived" {
		t.Fatalf("the events before the loss are %v", events)
	}
	if _, err := target.ownClient().ReadLast(deadline(t), "orders", 1, 0); !errors.Is(err, client.ErrLost) {
		t.Errorf("the stream's head was given, with the error %v", err)
	}
}
