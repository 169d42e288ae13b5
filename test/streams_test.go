package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// appendToEachShard appends text to a stream under orders/ in every shard, and to one that is not under it.
func appendToEachShard(t *testing.T, c *client.Client, text string) {
	for shard := range uint32(shards) {
		check(t, errOf(c.Append(deadline(t), nameInShard("others/", shard), []byte("unwanted"))))
		check(t, errOf(c.Append(deadline(t), nameInShard("orders/", shard), []byte(text))))
	}
}

func expectFromEachShard(t *testing.T, p *process, text string) {
	t.Helper()
	for seen := map[uint32]bool{}; len(seen) < shards; {
		l := p.next("event")
		if l.Data != text || seen[l.Shard] {
			t.Fatalf("got %+v, want %q once from each shard", l, text)
		}
		seen[l.Shard] = true
	}
}

func TestANamedWatchOfStreamsGoesOnExactlyAfterARestore(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	args := []string{"watch", "--streams", "orders/*", "--name", "reader", "--", "cat"}
	appendToEachShard(t, source.ownClient(), "too early")
	watch := source.start(args...)
	watch.next("progress")
	appendToEachShard(t, source.ownClient(), "first")
	expectFromEachShard(t, watch, "first")
	watch.next("progress")
	watch.signal(syscall.SIGTERM).finish(0)

	appendToEachShard(t, source.ownClient(), "second")
	target.run("restore", source.backUp())
	expectFromEachShard(t, target.start(args...), "second")
}

func TestShortCursorsAddUpToWhereAWatchOfStreamsGoesOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	held, steps := "", 0
	open := func(node int) api.Tideline_WatchClient {
		request := &api.WatchRequest{Source: &api.WatchRequest_Streams{Streams: "orders/"}, After: held, ShortCursors: true}
		watch, err := api.NewTidelineClient(dialGRPC(t, c.Node(node))).Watch(deadline(t), request)
		check(t, err)
		return watch
	}
	keep := func(e *api.Event) {
		if steps++; !strings.HasPrefix(e.Cursor, ".") {
			held, steps = "", steps-1
		}
		held += e.Cursor
	}
	keep(nextEvent(t, open(0), api.Event_PROGRESS))
	const rounds = 3
	for round := range rounds {
		appendToEachShard(t, c.ownClient(), fmt.Sprint(round))
	}

	counts := map[string]int{}
	for node := range rounds {
		watch := open(node)
		for range shards {
			e := nextEvent(t, watch, api.Event_APPENDED)
			if keep(e); string(e.Data) != fmt.Sprint(counts[e.Stream]) {
				t.Fatalf("after %v came %v", counts, e)
			}
			counts[e.Stream]++
		}
	}
	if steps < rounds*shards/2 {
		t.Errorf("only %d cursors were short", steps)
	}
}
