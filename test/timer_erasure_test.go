package test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestADeletionErasesTheEventOfATimer(t *testing.T) {
	if knownbug.Expect(t, "timers-payload-outlives-a-deletion", `still has the timer's payload`) {
		return
	}
	dir, timed, appended := t.TempDir(), rand.Text(), rand.Text()
	c := startCluster(t, localcluster.Config{Dir: dir, Args: []string{"--pack-after", "200ms"}})
	watch := c.start("watch", "--stream", "people/7", "--since", "oldest")
	c.run("timer", "set", "people/7", "remind", "--after", "1ms", timed)
	watch.next("event")
	c.run("append", "people/7", appended)
	c.run("delete", "people/7")

	awaitOffDisks(t, dir, appended) // The timer's event is older, so it has been purged too.
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		contents, _ := os.ReadFile(path) // Directories can't be read, and files come and go.
		if bytes.Contains(contents, []byte(timed)) {
			t.Fatalf("%s still has the timer's payload", path)
		}
		return nil
	}))
}
