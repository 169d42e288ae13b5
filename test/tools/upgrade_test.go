//go:build tools

package tools

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// lastRelease is the commit whose nodes can run beside today's. The test needs a clone that has it.
const lastRelease = "a2e46cfa"

// buildLastRelease returns a copy of its source, with its programs in bin.
func buildLastRelease(t *testing.T) (repo string) {
	repo = t.TempDir()
	run(t, "env", script(".", `git archive `+lastRelease+` | tar -x -C "$REPO"
		go build -C "$REPO" -trimpath -o bin/ ./cmd/tideline ./lab/audit`, "REPO="+repo)...)
	return repo
}

func TestTheLastReleasesClientsKeepEveryPromiseThroughARollingUpgrade(t *testing.T) {
	repo := buildLastRelease(t)
	conform(t, install(t, repo, builtPackage),
		"-upgrade-from", filepath.Join(repo, "bin/tideline"), "go='"+filepath.Join(repo, "bin/audit")+"' go-driver")
}

// That release keeps no doubts, and would serve a value that has gone back.
func TestNoNodeGoesBackToTheLastReleaseAfterARecovery(t *testing.T) {
	released, today := filepath.Join(buildLastRelease(t), "bin/tideline"), clustertest.Binary(t)
	installed := filepath.Join(t.TempDir(), "tideline")
	check(t, os.Symlink(released, installed))
	c, err := localcluster.New(localcluster.Config{Binary: installed, Dir: t.TempDir(), Shards: 1})
	check(t, err)
	defer c.Close()
	check(t, c.Boot(t.Context()))
	stopAndInstall := func(binary string) {
		check(t, c.Stop(t.Context()))
		check(t, os.Remove(installed))
		check(t, os.Symlink(binary, installed))
	}
	tideline := func(args ...string) func() string {
		return func() string { return attempt(t, today, append(args, "--addr", strings.Join(c.Addrs(), ","))...) }
	}

	stopAndInstall(today)
	for _, n := range c.Nodes() {
		check(t, n.Start())
	}
	check(t, c.WaitRepaired(t.Context()))
	await(t, tideline("status"), "cluster version 2")
	lost := c.Nodes()[1:]
	localcluster.CutPower(c.Nodes()...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.Dir))
	}
	for _, n := range c.Nodes() {
		check(t, n.Start())
	}
	await(t, tideline("recover", "--json", "--lost", lost[0].Addr+","+lost[1].Addr), `"history"`)
	check(t, c.WaitRepaired(t.Context()))
	await(t, tideline("kv", "get", "key"), "confirm-recovery")

	stopAndInstall(released)
	for _, n := range c.Nodes() {
		check(t, n.Start())
		await(t, func() string { return fmt.Sprint(n.Crash(), n.LogTail()) }, "exit status", "is at version 3")
	}
}
