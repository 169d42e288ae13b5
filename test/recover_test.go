package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func lostFlag(nodes []*localcluster.Node) string {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return "--lost=" + strings.Join(addrs, ",")
}

func TestALoneSurvivorGoesOnWithNewMachines(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	survivor, lost := c.Node(0), c.Nodes()[1:]
	stream, everything := c.start("watch", "--stream", "s"), c.ownClient()
	registry, err := everything.WatchPrefix(deadline(t), "", client.WatchOptions{})
	check(t, err)
	stream.next("progress")
	c.run("append", "s", "before")
	stream.next("event")
	c.start("recover", lostFlag(lost)).fails("there is a quorum")

	localcluster.Kill(lost...)
	c.start("recover", lostFlag(lost[:1])).fails(lost[1].Addr + " doesn't answer")
	c.run("recover", lostFlag(lost), "--above=9000000000000000")
	survivor.Kill()
	check(t, survivor.Start())
	for range 2 {
		_, err := c.Add()
		check(t, err)
	}
	check(t, c.WaitRepaired(deadline(t)))
	c.expectCheckToPass()
	if after := c.run("append", "s", "after")[0]; after.Offset <= 9e15 {
		t.Errorf("the offset is %d", after.Offset)
	}
	stream.next("resync")
	if e := stream.next("event"); e.Data != "after" {
		t.Errorf("the watcher got %+v", e)
	}

	// A watch of every shard crosses the fork one shard at a time. Whenever it is resumed, each says resync once.
	resyncs := map[uint32]int{}
	for progress := 0; progress < 3*shards; {
		e, err := registry.Next(deadline(t))
		check(t, err)
		if e.Type == client.Resync {
			resyncs[e.Shard]++
			registry.Close()
			registry, err = everything.WatchPrefix(deadline(t), "", client.WatchOptions{After: registry.Cursor()})
			check(t, err)
		} else if len(resyncs) == shards {
			progress++
		}
	}
	if want := map[uint32]int{0: 1, 1: 1, 2: 1, 3: 1}; fmt.Sprint(resyncs) != fmt.Sprint(want) {
		t.Errorf("the shards said resync %v times", resyncs)
	}
}

func TestACursorFromASiblingHistoryGetsOneResync(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	survivor, lost := c.Node(0), c.Nodes()[1:]
	c.run("append", "s", "shared")
	localcluster.Kill(c.Nodes()...)
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(survivor.Dir)))

	// The first history is far above the clock's floor, so the second's offsets are below its cursor.
	var cursors []string
	for _, above := range []string{"9000000000000000", "0"} {
		localcluster.Kill(c.Nodes()...)
		for _, n := range c.Nodes() {
			check(t, os.RemoveAll(n.Dir))
		}
		check(t, os.CopyFS(survivor.Dir, os.DirFS(copied)))
		for _, n := range c.Nodes() {
			check(t, n.Start())
		}
		eventually(t, "the survivor listens", func() bool { // The empty nodes can answer sooner.
			conn, err := net.Dial("tcp", survivor.Addr)
			return err == nil && conn.Close() == nil
		})
		c.run("recover", lostFlag(lost), "--above", above)
		cursors = append(cursors, c.run("append", "s", "above "+above)[0].Cursor)
	}

	w := c.start("watch", "--stream", "s", "--after", cursors[0])
	resync := w.next("resync")
	for _, w := range []*process{w, c.start("watch", "--stream", "s", "--after", resync.Cursor)} {
		if e := w.next("event"); e.Data != "above 0" {
			t.Errorf("the watcher got %+v", e)
		}
	}
	check(t, errOf(c.ownClient().SaveCursor(deadline(t), "reader", client.Cursor(cursors[0]))))
	eventually(t, "every shard's state is confirmed", func() bool {
		c.run("confirm-recovery", "--yes")
		return errOf(c.ownClient().Values(deadline(t), "")) == nil
	})
	restored := startCluster(t, localcluster.Config{})
	restored.run("restore", c.backUp(), "--unsure=keep")
	moved, err := restored.ownClient().LoadCursor(deadline(t), "reader")
	check(t, err)
	w = restored.start("watch", "--stream", "s", "--after", string(moved))
	if w.next("resync"); w.next("event").Data != "above 0" {
		t.Error("a restore has moved the sibling's cursor past this history's own events")
	}

	read := c.start("read", "s", "--after", cursors[0])
	if read.fails("--after"); !slices.Contains(strings.Fields(read.stderr.String()), resync.Cursor) {
		t.Errorf("a read doesn't name the cursor %s: %s", resync.Cursor, &read.stderr)
	}
	c.start("append", "s", "x", "--if-last", cursors[0]).fails("history")
	c.run("append", "s", "x", "--if-last", cursors[1])
}

// The two nodes that are given up have gone on beyond the fork, and one has the only copy of an event from before it.
func TestADiskThatWasGivenUpJoinsOnlyIfItIsAsked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	survivor, lost := c.Node(0), c.Nodes()[1:]
	c.run("append", "s", "before")
	check(t, c.WaitRepaired(deadline(t)))
	check(t, survivor.Stop(deadline(t)))
	check(t, lost[0].Stop(deadline(t)))
	check(t, lost[0].Start())
	c.run("append", "s", "beyond the fork")
	localcluster.Kill(lost...)
	check(t, os.RemoveAll(filepath.Join(survivor.Dir, "log")))
	check(t, survivor.Start())
	c.run("recover", lostFlag(lost))

	check(t, lost[0].Start())
	if exit := <-c.Crashes(); !strings.Contains(exit.Error(), "has given up this node's disk") {
		t.Fatal(exit)
	}
	for _, name := range []string{"identity.0", "identity.1"} {
		check(t, os.Remove(filepath.Join(lost[0].Dir, name)))
	}
	check(t, lost[0].Start())
	c.run("append", "s", "after")
	if first := c.start("read", "s", "--include-unsure").next("event"); first.Data != "before" {
		t.Errorf("the stream begins with %+v", first)
	}
}
