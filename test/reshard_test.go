package test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/place"
)

func TestARestoreIntoAMultipleOfTheShards(t *testing.T) {
	t.Parallel()
	const streams = 24
	source := startCluster(t, localcluster.Config{})
	old, name := source.ownClient(), func(i int) string { return fmt.Sprint("orders/", i) }
	consume := []string{"consume", "workers", "--streams", "orders/", "--park-after", "1"}
	source.run("append", "orders/poisoned", "poison")
	id, err := old.Cluster(deadline(t))
	check(t, err)
	ofAll := place.Place{Cluster: id.ID, Next: make([]uint64, shards)}
	for i := range streams {
		ack, err := old.Append(deadline(t), name(i), []byte("first"))
		check(t, err)
		check(t, errOf(old.SaveCursor(deadline(t), fmt.Sprint("reader", i), ack.Cursor())))
		ofAll.Next[ack.Shard] = ack.Offset + 1
	}
	check(t, errOf(old.SaveCursor(deadline(t), "all", client.Cursor(ofAll.String()))))
	// untilEach fails on an event that is neither wanted nor allowed. Any may come twice.
	untilEach := func(t *testing.T, p *process, wanted string, allowed ...string) {
		for seen := map[string]bool{}; len(seen) < streams; {
			if l := p.next("event"); l.Data == wanted {
				seen[l.Stream] = true
			} else if !slices.Contains(allowed, l.Data) {
				t.Fatalf("%+v came before each stream's %q", l, wanted)
			}
		}
	}
	member := source.start(append(consume, fussy...)...)
	untilEach(t, member, "first")
	eventually(t, "the poison is parked", func() bool { return source.run("groups", "workers")[0].Parked == 1 })
	member.signal(syscall.SIGTERM).finish(0)
	source.run("group", "create", "latecomers", "--streams", "orders/", "--from", "now")
	for i := range streams {
		check(t, errOf(old.Append(deadline(t), name(i), []byte("second"))))
	}
	file := source.backUp()

	for _, count := range []int{2 * shards, 3 * shards} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			c := clustertest.Start(t, localcluster.Config{Shards: count})
			target := cluster{c, shell{t, c.Addrs()}}
			target.run("restore", file)
			restored := target.ownClient()
			saved, err := restored.SavedCursors(deadline(t))
			check(t, err)
			for i := range streams {
				reader := fmt.Sprint("reader", i)
				page, err := restored.Read(deadline(t), name(i), client.ReadOptions{After: saved[reader]})
				if err != nil || len(page.Events) != 1 || string(page.Events[0].Data) != "second" {
					t.Fatalf("after the cursor of %s come %+v (%v)", name(i), page.Events, err)
				}
				if i > 0 {
					check(t, errOf(restored.SaveCursor(deadline(t), reader, page.Cursor())))
				}
			}
			target.expect("first second", name(0))
			if l := target.start("watch", "--stream", name(0), "--name", "reader0", "--", "cat").next("event"); l.Data != "second" {
				t.Errorf("the watcher of a stream got %+v", l)
			}
			untilEach(t, target.start("watch", "--streams", "orders/", "--name", "all", "--", "sed", "/resync/d"), "second", "poison")
			untilEach(t, target.start("consume", "latecomers", "--streams", "orders/", "--", "cat"), "second")
			member := target.start(append(consume, "--", "cat")...)
			untilEach(t, member, "second")
			target.run("group", "retry", "workers")
			for member.next("event").Data != "poison" {
			}
		})
	}
}
