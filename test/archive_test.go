package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
