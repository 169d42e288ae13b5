package test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// fussy is a COMMAND that prints its batch, unless that has a poisoned event.
var fussy = []string{"--", "sh", "-c", `batch=$(cat); case "$batch" in *poison*) exit 3;; esac; printf '%s\n' "$batch"`}

func TestAGroupsProgressAndParkedEventsOutliveARestore(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	consume := []string{"consume", "workers", "--streams", "orders/", "--park-after", "1"}
	poisoned := nameInShard("orders/", 0)
	source.run("append", poisoned, "poison")
	appendToEachShard(t, source.ownClient(), "first")
	member := source.start(append(consume, fussy...)...)
	expectFromEachShard(t, member, "first")
	if groups := source.run("groups"); len(groups) != 1 || len(groups[0].Members) != 1 {
		t.Errorf("the groups are %+v", groups)
	}
	source.start("group", "delete", "workers").fails("stop them first")
	member.signal(syscall.SIGTERM).finish(0)
	source.run("group", "create", "latecomers", "--streams", "orders/", "--from", "now")
	appendToEachShard(t, source.ownClient(), "second")

	file := source.backUp()
	if saved, err := os.ReadFile(file); err != nil || !strings.HasPrefix(string(saved), "tideline backup 4\n") {
		t.Errorf("a restore that knows no groups would take a backup that begins with %.18q: %v", saved, err)
	}
	target.run("restore", file)
	if group := target.run("groups", "workers")[0]; group.Lag+group.Unread < shards || group.Parked != 1 || group.Gaps != 0 {
		t.Errorf("the restored group is %+v", group)
	}
	expectFromEachShard(t, target.start("consume", "latecomers", "--streams", "orders/", "--", "cat"), "second")
	member = target.start(append(consume, "--", "cat")...)
	expectFromEachShard(t, member, "second")
	if parked := target.run("group", "retry", "workers"); len(parked) != 1 || parked[0].Stream != poisoned {
		t.Fatalf("the parked events are %+v", parked)
	}
	if l := member.next("event"); l.Data != "poison" {
		t.Errorf("the retry gave %+v", l)
	}
}

func TestARestoreKeepsAGroupsProgressThoughItsDefinitionComesLate(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	c, group := source.ownClient(), nameInShard("workers", 0)
	for i := range 50 { // The definition's shard has the most to restore.
		check(t, errOf(c.Put(deadline(t), nameInShard(fmt.Sprint("key", i, "/"), 0), []byte("x"), client.PutOptions{})))
		check(t, c.CreateGroup(deadline(t), client.Group{Name: nameInShard(fmt.Sprint("other", i, "/"), 0), Streams: "none/"}, client.Start{}))
	}
	consume := []string{"consume", group, "--streams", "orders/", "--", "cat"}
	appendToEachShard(t, c, "first")
	member := source.start(consume...)
	expectFromEachShard(t, member, "first")
	member.signal(syscall.SIGTERM).finish(0)
	appendToEachShard(t, c, "second")
	target.run("restore", source.backUp())
	expectFromEachShard(t, target.start(consume...), "second")
}

func TestAGroupGoesOnAfterARecoveryAndIsToldOfIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	member := c.start("consume", "workers", "--streams", "orders/", "--", "cat")
	appendToEachShard(t, c.ownClient(), "before")
	expectFromEachShard(t, member, "before")

	lost := c.Nodes()[1:]
	localcluster.Kill(lost...)
	c.run("recover", lostFlag(lost))
	for range lost {
		check(t, errOf(c.Add()))
	}
	check(t, c.WaitRepaired(deadline(t)))
	appendToEachShard(t, c.ownClient(), "after")
	c.run("confirm-recovery", "--yes")
	for told, handled := map[uint32]bool{}, map[uint32]bool{}; len(told) < shards || len(handled) < shards; {
		switch l := member.parse(<-member.lines); {
		case l.Type == "resync":
			told[l.Shard] = true
		case l.Data == "after":
			handled[l.Shard] = true
		}
	}
}

func TestARetriedEventIsMarked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "a")
	c.run("group", "create", "g", "--streams", "s", "--park-after", "1")
	member := c.start("consume", "g", "--streams", "s", "--", "sh", "-c", `[ "$TIDELINE_WAS_PARKED" = true ] && grep '"was_parked":true'`)
	eventually(t, "the event is parked", func() bool { return len(c.run("group", "retry", "g")) == 1 })
	member.next("event")
}
