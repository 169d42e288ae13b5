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

// A release's nodes can run beside today's. The tests need a clone that has its commit.
type release struct {
	commit         string
	clusterVersion int
}

var beforeTimers, lastRelease = release{"5a5ee95c", 3}, release{"093b2f7d", 4}

func withEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, r := range []release{beforeTimers, lastRelease} {
		t.Run(r.commit, func(t *testing.T) { test(t, r) })
	}
}

// build returns a copy of the release's source, with its programs in bin.
func (r release) build(t *testing.T) (repo string) {
	repo = t.TempDir()
	run(t, "env", script(".", `git archive `+r.commit+` | tar -x -C "$REPO"
		go build -C "$REPO" -trimpath -o bin/ ./cmd/tideline ./lab/audit`, "REPO="+repo)...)
	return repo
}

func TestTheLastReleasesClientsKeepEveryPromiseThroughARollingUpgrade(t *testing.T) {
	withEachRelease(t, func(t *testing.T, r release) {
		repo := r.build(t)
		conform(t, install(t, repo, builtPackage),
			"-upgrade-from", filepath.Join(repo, "bin/tideline"), "go='"+filepath.Join(repo, "bin/audit")+"' go-driver")
	})
}

func TestNodesGoBackToTheLastReleaseOnlyUntilTheUpgradeIsFinished(t *testing.T) {
	withEachRelease(t, checkGoingBack)
}

func checkGoingBack(t *testing.T, r release) {
	released, today := filepath.Join(r.build(t), "bin/tideline"), clustertest.Binary(t)
	installed := filepath.Join(t.TempDir(), "tideline")
	check(t, os.Symlink(released, installed))
	c, err := localcluster.New(localcluster.Config{Binary: installed, Dir: t.TempDir(), Shards: 1})
	check(t, err)
	defer c.Close()
	check(t, c.Boot(t.Context()))
	restartWith := func(binary string) {
		check(t, c.Stop(t.Context()))
		check(t, os.Remove(installed))
		check(t, os.Symlink(binary, installed))
		for _, n := range c.Nodes() {
			check(t, n.Start())
		}
	}
	tideline := func(args ...string) func() string {
		return func() string { return attempt(t, installed, append(args, "--addr", strings.Join(c.Addrs(), ","))...) }
	}

	var events []string
	for i, binary := range []string{today, released, today} {
		restartWith(binary)
		check(t, c.WaitRepaired(t.Context()))
		await(t, tideline("status"), fmt.Sprint("cluster version ", r.clusterVersion))
		events = append(events, fmt.Sprint("event-", i))
		run(t, installed, "append", "orders", events[i], "--addr", strings.Join(c.Addrs(), ","))
		await(t, tideline("read", "orders"), events...)
	}

	await(t, tideline("upgrade", "finish"), "version 5")
	check(t, c.WaitRepaired(t.Context()))
	// A follower saves that the raise is committed with the next change of the map, or about a second later.
	run(t, installed, "namespace", "set", "later/", "--rate", "1000", "--addr", strings.Join(c.Addrs(), ","))
	restartWith(released)
	// A node that had yet to save the raise can't learn of it once the others have refused. It has no quorum either.
	refused := map[string]bool{}
	await(t, func() string {
		var ends string
		for _, n := range c.Nodes() {
			end := fmt.Sprint(n.Crash(), n.LogTail())
			ends += end
			if strings.Contains(end, "exit status") && strings.Contains(end, "is at version 5") {
				refused[n.Addr] = true
			}
		}
		return fmt.Sprintf("%s\nmost have refused: %t", ends, len(refused) >= 2)
	}, "most have refused: true")
}

func TestAReleaseFromBeforeTimersTakesOnlyBackupsWithoutThem(t *testing.T) {
	released, today := filepath.Join(beforeTimers.build(t), "bin/tideline"), clustertest.Binary(t)
	c, file := startCluster(t), filepath.Join(t.TempDir(), "backup")
	run(t, released, "backup", file, "--addr", c.addr)
	run(t, today, "backup", file, "--addr", c.addr)
	run(t, released, "restore", file, "--check")

	run(t, today, "timer", "set", "orders", "t", "--after", "1h", "--addr", c.addr)
	expect(t, attempt(t, released, "backup", file, "--addr", c.addr), "no backup was made", "upgrade")
	run(t, today, "backup", file, "--addr", c.addr)
	expect(t, attempt(t, released, "restore", file, "--check"), "use a newer tideline")
}
