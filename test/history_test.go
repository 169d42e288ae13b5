package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestRetentionOvertakesACursor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Retention: time.Second})
	old := c.start("append", "s").feed("a\nb\n").finish(0)[0].Cursor
	eventually(t, "the events are trimmed", func() bool { return len(c.read("s")) == 0 })

	if lines := c.read("s", "--after", old); len(lines) != 1 || lines[0].Type != "resync" {
		t.Errorf("a read from the old cursor gave %+v", lines)
	}
	c.start("watch", "--stream", "s", "--after", old).next("resync")
}

// Losing every copy is beyond the promise, so it must be said, and never papered over.
func TestLosingEveryCopyIsReportedUntilAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "doomed")
	// A restart closes the epoch, so that the map knows how far it reached.
	localcluster.Kill(c.Nodes()...)
	c.restart(c.Nodes()...)
	c.expect("doomed", "s")

	localcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		for _, dir := range []string{"log", "checkpoints"} {
			check(t, os.RemoveAll(filepath.Join(n.Dir, dir)))
		}
		check(t, n.Start())
	}
	reported := func() bool { return strings.Contains(fmt.Sprint(c.run("status")[0].Problems), "accept-loss") }
	eventually(t, "status reports the loss", reported)
	c.start("accept-loss").fails("--yes")
	c.run("accept-loss", "--yes")
	eventually(t, "the loss is accepted", func() bool { return !reported() })

	after := c.run("append", "s", "life goes on")[0]
	c.start("read", "s").fails("--after")
	if last := c.read("s", "--last", "1"); len(last) != 1 || last[0].Cursor != after.Cursor {
		t.Errorf("the last event is %+v", last)
	}
}

// Two of three disks take the epoch store's quorum with them.
func TestTheLastNodeGoesOnOnceTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	before := c.run("append", "s", "on all three")[0]

	lost := c.Nodes()[:2]
	localcluster.Kill(lost...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
	}
	reported := func() bool { return strings.Contains(fmt.Sprint(c.run("status")[0].Problems), "accept-loss") }
	eventually(t, "status reports the loss", reported)
	c.start("accept-loss").fails("--yes")
	c.run("accept-loss", "--yes")

	after := c.run("append", "s", "life goes on")[0]
	if after.Epoch <= before.Epoch || after.Offset <= before.Offset {
		t.Errorf("%+v came after %+v", after, before)
	}
	eventually(t, "status has no problems", func() bool { return len(c.run("status")[0].Problems) == 0 })
	c.start("read", "s").fails("--after")
}
