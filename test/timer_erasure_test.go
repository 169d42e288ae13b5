package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestADeletionErasesTheEventOfATimer(t *testing.T) {
	t.Parallel()
	// These have nothing in common, which a pack's compression would hide.
	const fired, cancelled, replaced, pending, trimmed = "QZXJ-KVWP", "7391_0846", "mnbv=lkjh", "YGUB+HFDC", "wxzq~jvyk"
	dir := t.TempDir()
	archive := filepath.Join(dir, "archive")
	c := startCluster(t, localcluster.Config{Dir: dir, Args: []string{"--archive", "file://" + archive, "--pack-after", "200ms"}})
	c.run("timer", "set", "people/fired", "t", "--after", "1ms", fired)
	c.run("timer", "set", "people/cancelled", "t", "--after", "1h", cancelled)
	c.run("timer", "cancel", "people/cancelled", "t")
	c.run("timer", "set", "people/pending", "t", "--after", "1h", replaced)
	c.run("timer", "set", "people/pending", "t", "--after", "1h", pending)
	c.run("timer", "set", "kept", "t", "--after", "1h", "outlives its record")
	last := c.run("append", "kept", trimmed)[0]
	erased := []string{fired, cancelled, replaced, pending, trimmed}
	for _, text := range erased {
		eventually(t, "the archive has "+text, func() bool {
			packs, _ := filepath.Glob(filepath.Join(archive, "*/*/*.pack"))
			return slices.ContainsFunc(packs, func(pack string) bool {
				contents, _ := os.ReadFile(pack)
				return bytes.Contains(contents, []byte(text))
			})
		})
	}

	for _, stream := range []string{"people/fired", "people/cancelled", "people/pending"} {
		c.run("delete", stream)
	}
	c.run("trim", "kept", "--before", last.Cursor)
	for _, text := range erased {
		awaitOffDisks(t, dir, text)
	}

	localcluster.Kill(c.Nodes()...)
	salvaged := filepath.Join(t.TempDir(), "backup")
	c.run("backup", salvaged, "--data", c.Node(0).Dir, "--data", c.Node(1).Dir, "--data", c.Node(2).Dir)
	check(t, c.Boot(deadline(t)))
	expectOnlyKept := func(c cluster) {
		t.Helper()
		if left := pendingTimers(t, c.ownClient()); !slices.Equal(left, []string{"kept"}) {
			t.Errorf("the streams with timers are %v", left)
		}
		expectText(t, c.says("timer", "list"), "outlives its record")
	}
	expectOnlyKept(c)
	for _, file := range []string{salvaged, c.backUp()} {
		target := startCluster(t, localcluster.Config{})
		target.run("restore", file, "--unsure", "keep")
		expectOnlyKept(target)
	}
}
