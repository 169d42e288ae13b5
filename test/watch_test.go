package test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAReaderCanDateAProgressMarkByItsOwnClock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	gateway, ctx := api.NewTidelineClient(dialGRPC(t, c.Node(0))), deadline(t)
	called := time.Now()
	watch, err := gateway.Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Prefix{Prefix: ""}})
	check(t, err)
	nextEvent(t, watch, api.Event_SNAPSHOT)
	_, err = gateway.Register(ctx, &api.RegisterRequest{Registration: &api.Registration{Service: "s", Instance: "a", TtlMs: 600_000}})
	check(t, err)
	acked := time.Now()

	// Some mark must come to cover the registration, and none before it is delivered.
	for delivered := false; ; {
		e, err := watch.Recv()
		check(t, err)
		if e.Type == api.Event_REGISTERED {
			delivered = true
			continue
		}
		asOf := called.Add(time.Duration(e.AsOfMs) * time.Millisecond)
		if asOf.Before(acked) {
			continue
		}
		if !delivered || asOf.After(time.Now()) {
			t.Errorf("%v claims too much, %v after the call", e, time.Since(called))
		}
		return
	}
}

func TestAResumedPrefixWatchHasAPulseWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 5})
	check(t, c.WaitRepaired(deadline(t)))
	observer, err := client.New(client.Config{Addrs: c.addrs})
	check(t, err)
	defer observer.Close()
	listing, err := observer.DiscoverPrefix(deadline(t), "", client.DiscoverOptions{})
	check(t, err)

	dead := twoReplicasOfOneShard(t, observer)
	var survivor *localcluster.Node
	for _, n := range c.Nodes() {
		if slices.Contains(dead, n.Addr) {
			n.Kill()
		} else {
			survivor = n
		}
	}
	watch, err := api.NewTidelineClient(dialGRPC(t, survivor)).Watch(deadline(t),
		&api.WatchRequest{Source: &api.WatchRequest_Prefix{Prefix: ""}, After: string(listing.Cursor())})
	check(t, err)
	mark := nextEvent(t, watch, api.Event_PROGRESS)
	if mark.StalenessMs != uint64(client.UnknownStaleness.Milliseconds()) {
		t.Errorf("a shard has not answered, and the mark is %v", mark)
	}
}

// twoReplicasOfOneShard returns a shard's writer and one of its followers, without
// which some other shard still has its writer and a quorum.
func twoReplicasOfOneShard(t *testing.T, c *client.Client) []string {
	for shard := range uint32(shards) {
		_, replicas := c.Route(shard)
		for _, follower := range replicas[1:] {
			pair := []string{replicas[0], follower}
			for other := range uint32(shards) {
				_, needed := c.Route(other)
				hasBoth := slices.Contains(needed, pair[0]) && slices.Contains(needed, pair[1])
				if !hasBoth && !slices.Contains(pair, needed[0]) {
					return pair
				}
			}
		}
	}
	t.Fatal("every shard depends on the same two nodes")
	return nil
}

func TestAWatchThatIsResumedInsideASnapshotSaysResync(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	own, incarnations := c.ownClient(), map[string]uint64{}
	for _, name := range []string{"a", "b"} {
		ack, err := own.RegisterOnce(deadline(t), client.Instance{Service: "web", Name: name, TTL: time.Hour}, false)
		check(t, err)
		incarnations[name] = ack.Incarnation()
	}
	half := c.start("watch", "--service", "web").next("registered")
	for name, incarnation := range incarnations {
		check(t, errOf(own.Deregister(deadline(t), "web", name, incarnation)))
	}
	resumed := c.start("watch", "--service", "web", "--after", half.Cursor)
	if first := resumed.parse(<-resumed.lines); first.Type != "resync" {
		t.Errorf("the consumer holds an instance that has gone, and its watch began with %+v", first)
	}
}

// Without its first cursor, the watch's next run would start then, and skip what came between.
func TestANamedWatchDoesNotBeginUnlessItCanSaveItsStart(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	watch := c.start("watch", "--stream", "s", "--name", "n", "--ca", c.CA(), "--token", c.token("reader", client.Rights{Read: everyName}), "--", "cat")
	if printed, ok := <-watch.lines; ok {
		t.Fatalf("the watch printed %s", printed)
	}
	watch.fails("saving the cursor")
}
