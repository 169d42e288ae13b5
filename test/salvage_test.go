package test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// untilSavedBy waits until a node's disk has some text, and the newest map.
func (c cluster) untilSavedBy(n *localcluster.Node, text string) {
	eventually(c.t, "a disk has the last event and the map", func() (found bool) {
		_ = filepath.WalkDir(n.Dir, func(path string, _ os.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // It may be a folder, or gone.
			found = found || bytes.Contains(data, []byte(text))
			return nil
		})
		others := c.Statuses(deadline(c.t))
		status, err := n.Status(deadline(c.t))
		return found && err == nil && !slices.ContainsFunc(others, func(s *api.NodeStatus) bool { return s.MapVersion > status.SavedMapVersion })
	})
}

// fillToSalvage gives a cluster some of all that a backup has, in two epochs, and returns the check of a restored one.
func fillToSalvage(t *testing.T, c cluster) (expectRestored func(cluster)) {
	consume := []string{"consume", "workers", "--streams", "orders/", "--", "cat"}
	acks := c.start("append", "counted", "--header", "kind=number").feed(numbers(0, 100)).finish(0)
	check(t, errOf(c.ownClient().SaveCursor(deadline(t), "reader", client.Cursor(acks[41].Cursor))))
	check(t, errOf(c.ownClient().SaveCursor(deadline(t), "overtaken", client.Cursor(acks[3].Cursor))))
	appendToEachShard(t, c.ownClient(), "first")
	member := c.start(consume...)
	expectFromEachShard(t, member, "first")
	member.signal(syscall.SIGTERM).finish(0)
	c.Node(1).Kill()
	check(t, c.Node(1).Start())
	check(t, c.WaitRepaired(deadline(t)))
	appendToEachShard(t, c.ownClient(), "second")
	c.run("append", "fenced", "late", "--fence", "leader=7")
	c.run("group", "create", "auditors", "--streams", "del")
	c.run("append", "deleted", "secret")
	c.run("delete", "deleted", "--yes")
	c.run("trim", "counted", "--before", acks[9].Cursor)
	c.start("append", "counted").feed(numbers(100, 200)).finish(0)
	original, err := c.ownClient().Read(deadline(t), "counted", client.ReadOptions{Limit: 1})
	check(t, err)
	events := c.read("counted")

	return func(target cluster) {
		if got := target.read("counted"); !slices.EqualFunc(got, events, func(a, b line) bool { return a.Data == b.Data }) {
			t.Fatalf("%d events came back, of %d", len(got), len(events))
		}
		page, err := target.ownClient().Read(deadline(t), "counted", client.ReadOptions{Limit: 1})
		if check(t, err); page.Events[0].UnixMs() != original.Events[0].UnixMs() || !maps.Equal(page.Events[0].Headers, original.Events[0].Headers) {
			t.Errorf("%+v came back as %+v", original.Events[0], page.Events[0])
		}
		if l := target.start("watch", "--stream", "counted", "--name", "reader", "--", "cat").next("event"); l.Data != "42" {
			t.Errorf("after the saved cursor comes %+v", l)
		}
		target.start("watch", "--stream", "counted", "--name", "overtaken", "--", "cat").next("resync")
		target.start("consume", "auditors", "--streams", "del", "--", "cat").next("resync")
		expectFromEachShard(t, target.start(consume...), "second")
		if got := target.read("deleted"); len(got) > 0 {
			t.Errorf("a deleted stream is back: %+v", got)
		}
		target.start("append", "fenced", "stale", "--fence", "leader=6").fails("fence")
	}
}

func TestARunningClustersBackupHasWhatASalvagedOneDoes(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	expectRestored := fillToSalvage(t, source)
	target.run("restore", source.backUp())
	expectRestored(target)
}

func TestALoneDirectoryIsBackedUp(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	expectRestored := fillToSalvage(t, source)
	lone := source.Node(0)
	source.start("backup", file, "--data", lone.Dir).fails("in use")
	source.Node(2).Kill()
	for shard := range shards { // These need the lone node's disk, which then has all before them too.
		source.run("append", nameInShard("last/", uint32(shard)), "x")
	}
	eventually(t, "the lone node lacks nothing", func() bool {
		status, err := lone.Status(deadline(t))
		return err == nil && status.RepairShards == 0
	})
	localcluster.Kill(source.Nodes()...)

	source.run("backup", file, "--data", lone.Dir)
	target := startCluster(t, localcluster.Config{})
	target.run("restore", file, "--unsure", "keep")
	expectRestored(target)
}

func TestALoneDirectoryObeysADeletionOfTheOpenEpoch(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "2s"}}), filepath.Join(t.TempDir(), "backup")
	check(t, source.WaitRepaired(deadline(t)))
	source.run("append", "cart", "secret")
	source.untilSavedBy(source.Node(0), "secret")
	time.Sleep(2 * timing.Sweep) // Otherwise the shard's first checkpoint might show that the deletion was committed.
	source.run("delete", "cart", "--yes")
	source.run("append", "cart", "begun-again")
	source.untilSavedBy(source.Node(0), "begun-again")
	source.untilSavedBy(source.Node(1), "begun-again")
	localcluster.Kill(source.Nodes()...)

	backUp := []string{"backup", file}
	for i, unsure := range []string{"keep", "drop"} { // What two replicas hold is sure.
		backUp = append(backUp, "--data", source.Node(i).Dir)
		source.run(backUp...)
		target := startCluster(t, localcluster.Config{})
		target.run("restore", file, "--unsure", unsure)
		target.expect("begun-again", "cart")
	}
}

func TestWhatEveryReplicasDirectoryHoldsIsSure(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "2s"}}), filepath.Join(t.TempDir(), "backup")
	own := source.ownClient()
	check(t, source.WaitRepaired(deadline(t)))
	old, err := own.Append(deadline(t), "cart", []byte("old"))
	check(t, err)
	check(t, errOf(own.DeleteStream(deadline(t), "cart", new(old.Cursor()))))
	check(t, errOf(own.AppendIf(deadline(t), "cart", "", []byte("begun-again"))))
	backUp := []string{"backup", file}
	for _, n := range source.Nodes() {
		backUp = append(backUp, "--data", n.Dir)
		source.untilSavedBy(n, "begun-again")
	}
	localcluster.Kill(source.Nodes()...)

	source.run(backUp...)
	target := startCluster(t, localcluster.Config{})
	target.run("restore", file, "--unsure", "drop")
	target.expect("begun-again", "cart")
}

func TestDirectoriesThatLackShardsGiveAnIncompleteBackup(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{Nodes: 5}), filepath.Join(t.TempDir(), "backup")
	expectRestored := fillToSalvage(t, source)
	replicas := source.Statuses(deadline(t))[0].Shards[0].Segments
	localcluster.Kill(source.Nodes()...)
	all := []string{"backup", file}
	for _, n := range source.Nodes() {
		all = append(all, "--data", n.Dir)
		if !slices.ContainsFunc(replicas, func(s *api.SegmentStatus) bool { return slices.Contains(s.Replicas, n.Addr) }) {
			source.start("backup", file, "--data", n.Dir).fails("backup.incomplete has the rest")
		}
	}
	source.run(all...)
	target := startCluster(t, localcluster.Config{})
	target.run("restore", file, "--unsure", "keep")
	expectRestored(target)
}

func TestALostClusterIsRestoredFromItsArchive(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	config := localcluster.Config{Args: []string{"--archive", "file://" + dir, "--pack-after", "200ms"}}
	untilArchived := func(c cluster) {
		eventually(t, "all is archived", func() bool {
			statuses := c.Statuses(deadline(t))
			return len(statuses) == len(c.Nodes()) && !slices.ContainsFunc(statuses, func(s *api.NodeStatus) bool { return s.GetArchive().GetUnarchivedRecords() > 0 })
		})
	}
	source := startCluster(t, config)
	expectRestored := fillToSalvage(t, source)
	source.run("archive", "finish", "--yes")
	localcluster.Kill(source.Nodes()...)
	objects, _ := filepath.Glob(filepath.Join(dir, "*/*/*"))

	target := startCluster(t, config)
	target.run("restore", "--from-archive", "file://"+dir)
	expectRestored(target)
	untilArchived(target)
	target.start("restore", "--check", "--from-archive", "file://"+dir).fails("name one with --cluster")
	for _, object := range objects {
		check(t, errOf(os.Stat(object)))
		if filepath.Base(filepath.Dir(object)) == "2" && filepath.Ext(object) == ".pack" {
			check(t, os.Truncate(object, 10))
		}
	}
	target.start("restore", "--from-archive", "file://"+dir).fails("missing or damaged")
}
