package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestDirectoriesThatArePutBackFromCopiesGiveNoPositionTwice(t *testing.T) {
	t.Parallel()
	c, copies := startCluster(t, localcluster.Config{}), t.TempDir()
	before := c.run("append", "s", "before")[0]
	restartAfter := func(change func(dir, copied string)) {
		localcluster.Kill(c.Nodes()...)
		for _, n := range c.Nodes() {
			change(n.Dir, filepath.Join(copies, n.Addr))
			check(t, n.Start())
		}
		check(t, c.WaitRepaired(deadline(t)))
	}
	restartAfter(func(dir, copied string) { check(t, os.CopyFS(copied, os.DirFS(dir))) })
	lost := c.run("append", "s", "lost")[0]
	restartAfter(func(dir, copied string) {
		check(t, os.RemoveAll(dir))
		check(t, os.CopyFS(dir, os.DirFS(copied)))
	})
	c.run("append", "s", "after")
	c.expect("after", "s", "--after", before.Cursor)
	c.start("read", "s", "--after", lost.Cursor).fails("has given up")
}
