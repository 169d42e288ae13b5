package test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/operator"
)

func (s shell) backUp() (file string) {
	file = filepath.Join(s.t.TempDir(), "backup")
	s.run("backup", file)
	return file
}

// nameInShard returns a name with this prefix that belongs to a shard.
func nameInShard(prefix string, shard uint32) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); api.ShardOf(name, shards) == shard {
			return name
		}
	}
}

func TestARestoredWatchOfTheRegistrySaysResync(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	_, err := source.ownClient().RegisterOnce(deadline(t), client.Instance{Service: "web", Name: "old", TTL: time.Hour}, false)
	check(t, err)
	watches := map[string]string{"service": "web", "prefix": "w", "shard": fmt.Sprint(api.ShardOf("web", shards))}
	for kind, what := range watches {
		watch := source.start("watch", "--"+kind, what, "--name", kind, "--", "cat")
		if kind != "shard" {
			watch.next("registered")
		}
		watch.next("progress")
		watch.signal(syscall.SIGTERM).finish(0)
	}
	old := source.ownClient()
	listing, err := old.DiscoverPrefix(deadline(t), "w", client.DiscoverOptions{})
	check(t, err)
	check(t, errOf(old.SaveCursor(deadline(t), "go", listing.Cursor())))
	target.run("restore", source.backUp())
	_, err = target.ownClient().RegisterOnce(deadline(t), client.Instance{Service: "web", Name: "new", TTL: time.Hour}, false)
	check(t, err)

	for kind, what := range watches {
		watch, cleared := target.start("watch", "--"+kind, what, "--name", kind, "--", "cat"), false
		l := watch.parse(<-watch.lines)
		for ; l.Type != "registered"; l = watch.parse(<-watch.lines) {
			cleared = cleared || l.Type == "resync" && l.Shard == api.ShardOf("web", shards)
		}
		if l.Instance != "new" || !cleared {
			t.Errorf("the watch of a %s gave the instance %q, and a resync first: %v", kind, l.Instance, cleared)
		}
	}

	// In Go, a prefix's other shards still say resync when it is resumed after the first.
	own := target.ownClient()
	cursor, err := own.LoadCursor(deadline(t), "go")
	check(t, err)
	for resynced := map[uint32]bool{}; len(resynced) < shards; {
		watcher, err := own.WatchPrefix(deadline(t), "w", client.WatchOptions{After: cursor})
		check(t, err)
		e := client.Event{Type: client.Progress}
		for e.Type == client.Progress {
			e, err = watcher.Next(deadline(t))
			check(t, err)
		}
		if e.Type != client.Resync || resynced[e.Shard] {
			t.Fatalf("after the resyncs of %v came %+v", resynced, e)
		}
		resynced[e.Shard], cursor = true, watcher.Cursor()
		watcher.Close()
	}
}

func TestFencingTokensRiseAcrossRestores(t *testing.T) {
	t.Parallel()
	token := func(c cluster) uint64 {
		lease, err := c.ownClient().RegisterOnce(deadline(t), client.Instance{Service: "locks", Name: "leader", TTL: time.Hour}, false)
		check(t, err)
		return lease.Incarnation()
	}
	source := startCluster(t, localcluster.Config{})
	check(t, errOf(source.ownClient().SaveCursor(deadline(t), "reader", client.Cursor(source.run("append", "s", "first")[0].Cursor))))
	source.run("append", "s", "second")
	source.run("append", "other", "x", "--fence", "l=1700000000000000000")
	file := source.backUp()
	token(source)
	last := token(source) // The backup knows nothing of these.

	// The last backup is of a cluster whose offsets are far above the clock's floor.
	for _, above := range []uint64{0, 9e15, 0, 1 << 60, 0} {
		target := startCluster(t, localcluster.Config{})
		target.run("restore", file, fmt.Sprint("--above=", above))
		next := token(target)
		if next <= max(last, above) || next > max(last, above)+1<<53 {
			t.Errorf("with --above %d, the token %d came after %d", above, next, last)
		}
		if lines := target.run("read", "s", "--last", "5"); len(lines) != 3 || lines[2].StartMayBeTrimmed {
			t.Errorf("the last events are %+v", lines)
		}
		cursor, err := target.ownClient().LoadCursor(deadline(t), "reader")
		check(t, err)
		target.expect("second", "s", "--after", string(cursor))
		target.expect("first second", "s")
		target.expectCheckToPass()
		last, file = next, target.backUp()
		localcluster.Kill(target.Nodes()...)
	}
}

func TestABackupOfAnUnfinishedRestoreReplacesNoCompleteOne(t *testing.T) {
	t.Parallel()
	c, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	own := c.ownClient()
	_, err := operator.New(own).BeginRestore(deadline(t), 1, 0, false)
	check(t, err)
	c.start("backup", file).finish(1)
	if left, _ := filepath.Glob(file + "*"); len(left) != 1 || left[0] != file+".incomplete" {
		t.Errorf("it left %q", left)
	}
	check(t, operator.New(own).EndRestore(deadline(t), 1, false))
	check(t, c.WaitRepaired(deadline(t)))
	c.run("backup", file)
}
