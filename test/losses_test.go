package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAFlagThatCannotTakeEffectIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	n := c.Node(0)
	check(t, n.Stop(deadline(t)))
	// The cluster doesn't have the default number of shards, but --shards isn't given.
	node := c.start("serve", "--data", n.Dir, "--listen", n.Addr, "--join", strings.Join(c.addrs, ","),
		"--retention", "720h", "--max-event-bytes", "2MiB", "--zone", "b")
	var problems string
	eventually(t, "status reports the flags", func() bool {
		problems = fmt.Sprint(c.run("status")[0].Problems)
		return strings.Contains(problems, "--retention")
	})
	node.signal(syscall.SIGTERM).finish(0)
	for _, report := range []string{problems, node.stderr.String()} {
		for flag, want := range map[string]bool{"--retention 720h": true, "--max-event-bytes": true, "--zone": false, "--shards": false} {
			if strings.Contains(report, flag) != want {
				t.Errorf("%s should be named (%v) in:\n%s", flag, want, report)
			}
		}
	}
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
	// Each shard's open epoch may have had records too, and the command gives up only what has been reported.
	eventually(t, "status reports every shard's loss", func() bool {
		problems := fmt.Sprint(c.run("status")[0].Problems)
		for shard := range shards {
			if !strings.Contains(problems, fmt.Sprintf("shard %d: too many disks", shard)) {
				return false
			}
		}
		return strings.Contains(problems, "every copy of offsets 0 to 0 is gone") && reported()
	})
	c.start("accept-loss").fails("--yes")
	c.start("confirm-recovery", "--yes").fails("once every shard serves")
	c.run("accept-loss", "--yes")
	eventually(t, "the loss is accepted", func() bool { return !reported() })

	after := c.run("append", "s", "life goes on")[0]
	c.start("read", "s").fails("--after")
	if last := c.read("s", "--last", "1"); len(last) != 1 || last[0].Cursor != after.Cursor {
		t.Errorf("the last event is %+v", last)
	}
}

func TestReadLastGoesOnAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "old", "before")
	check(t, c.WaitRepaired(deadline(t)))
	survivor, err := c.Writer(deadline(t), api.ShardOf("old", shards))
	check(t, err)
	lost := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *localcluster.Node) bool { return n == survivor })
	localcluster.Kill(lost...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
	}
	c.run("recover", lostFlag(lost))
	eventually(t, "status has no problems", func() bool { return len(c.run("status")[0].Problems) == 0 })

	c.run("append", "new", "after")
	if lines := c.run("read", "new", "--last", "2"); len(lines) != 2 || !lines[1].StartMayBeTrimmed {
		t.Errorf("a stream that began after the loss gave %+v", lines)
	}
	c.start("read", "old", "--last", "2").fails("--after")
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
	reported := func() bool { return strings.Contains(fmt.Sprint(c.run("status")[0].Problems), "has no quorum") }
	eventually(t, "status says what it sees", reported)
	c.start("accept-loss", "--yes").fails("nothing was changed")
	c.start("recover").fails("--lost")
	c.run("recover", lostFlag(lost))

	after := c.run("append", "s", "life goes on")[0]
	if after.Epoch <= before.Epoch || after.Offset <= before.Offset {
		t.Errorf("%+v came after %+v", after, before)
	}
	eventually(t, "status has no problems", func() bool { return len(c.run("status")[0].Problems) == 0 })
	c.start("read", "s").fails("--after")
}
