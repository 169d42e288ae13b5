package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func TestAnInstancesLifeAsAWatcherSeesIt(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	in := client.Instance{Service: newName(), Name: "1", Endpoint: "a:1", Meta: map[string]string{"zone": "x"}, TTL: time.Hour}
	w := must(c.WatchService(ctx, in.Service, client.WatchOptions{Follower: true}))
	if e := next(ctx, w); e.Type != client.Snapshot || len(e.Instances) != 0 {
		t.Fatalf("the watch began with %+v", e)
	}

	old := must(c.Register(ctx, in, client.LeaseOptions{RenewEvery: 50 * time.Millisecond}))
	_, err := c.Register(ctx, in, client.LeaseOptions{IfAbsent: true})
	wantError(t, err, client.ErrRefused, client.ErrConflict)
	lease := must(c.Register(ctx, in, client.LeaseOptions{}))
	<-old.Done()
	wantError(t, old.Status().Err, client.ErrReplaced)
	_, err = old.Deregister(ctx)
	wantError(t, err, client.ErrRefused, client.ErrReplaced)

	must(lease.Update(ctx, "b:2", map[string]string{"zone": "y"}, true))
	for zone, want := range map[string]int{"x": 0, "y": 1} {
		if l := must(c.Discover(ctx, in.Service, client.DiscoverOptions{Meta: map[string]string{"zone": zone}})); len(l.Instances) != want {
			t.Errorf("zone %s has %+v", zone, l.Instances)
		}
	}
	must(lease.Deregister(ctx))
	wantError(t, c.Renew(ctx, in.Service, in.Name, lease.Incarnation()), client.ErrRefused, client.ErrNoLease)

	for _, want := range []struct {
		client.EventType
		of *client.Lease
	}{{client.Registered, old}, {client.Registered, lease}, {client.Updated, lease}, {client.Deregistered, lease}} {
		e := next(ctx, w)
		if e.Type != want.EventType || e.Instance.Service != in.Service || e.Instance.Name != in.Name || e.Instance.Incarnation != want.of.Incarnation() {
			t.Fatalf("got %v %+v, want %v of incarnation %d", e.Type, e.Instance, want.EventType, want.of.Incarnation())
		}
	}
}

func TestAnotherClientResumesALease(t *testing.T) {
	ctx, first := connect(t, client.Config{})
	_, second := connect(t, client.Config{})
	in := client.Instance{Service: newName(), Name: "1", TTL: time.Hour}
	in.Incarnation = must(first.Register(ctx, in, client.LeaseOptions{})).Incarnation()
	first.Close()

	changes, tries := make(chan client.LeaseState, 10), make(chan client.RenewalTry, 10)
	lease := must(second.Resume(ctx, in, client.LeaseOptions{
		OnChange: func(s client.LeaseStatus) { changes <- s.State },
		OnTry:    func(try client.RenewalTry) { tries <- try },
	}))
	for _, want := range []client.LeaseState{client.AtRisk, client.Held} {
		if got := <-changes; got != want {
			t.Fatalf("the lease became %v, want %v", got, want)
		}
	}
	if try := <-tries; try.Err != nil || try.Incarnation != in.Incarnation {
		t.Errorf("the first try was %+v", try)
	}

	must(lease.Deregister(ctx))
	lease = must(second.Resume(ctx, in, client.LeaseOptions{}))
	<-lease.Done()
	wantError(t, lease.Status().Err, client.ErrNoLease)
}

func TestAHolderThatIsCutOffIsWarnedAndThenTold(t *testing.T) {
	t.Parallel()
	var wall firewall
	ctx, holder := connect(t, client.Config{Dial: wall.dial})
	_, observer := connect(t, client.Config{})
	in := client.Instance{Service: newName(), Name: "1", TTL: time.Second}
	changes := make(chan client.LeaseStatus, 100)
	lease := must(holder.Register(ctx, in, client.LeaseOptions{OnChange: func(s client.LeaseStatus) { changes <- s }}))
	view := must(observer.View(ctx, in.Service))

	for _, addr := range nodes {
		wall.blocked.Store(addr, true)
	}
	for changed := view.Changed(); len(view.Listing().Instances) > 0; changed = view.Changed() {
		<-changed
	}
	if status := lease.Status(); status.State == client.Held {
		t.Errorf("the lease has expired, and its holder believes %+v", status)
	}
	wall.blocked.Clear()
	for status := range changes {
		if status.State == client.Ended {
			wantError(t, status.Err, client.ErrNoLease)
			return
		}
	}
}

func TestAPrefixWatchResumedMidSnapshotMissesNothing(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	prefix, want := newName(), make(map[string]bool)
	register := func(n int) {
		for range n {
			service := fmt.Sprint(prefix, len(want))
			must(c.RegisterOnce(ctx, client.Instance{Service: service, Name: "1", TTL: time.Hour}, false))
			want[service] = true
		}
	}
	register(20)
	listing := must(c.DiscoverPrefix(ctx, prefix, client.DiscoverOptions{}))
	if len(listing.Instances) != 20 || len(listing.Shards) != testShards {
		t.Fatalf("discovered %+v", listing)
	}

	w := must(c.WatchPrefix(ctx, prefix, client.WatchOptions{}))
	seen := next(ctx, w).Instances
	must(c.SaveCursor(ctx, prefix, w.Cursor()))
	w.Close()
	register(20)

	w = must(c.WatchPrefix(ctx, prefix, client.WatchOptions{After: must(c.LoadCursor(ctx, prefix))}))
	for len(seen) < len(want) {
		if e := next(ctx, w); e.Type == client.Resync {
			seen = append(seen, e.Instances...)
		} else if e.Type != client.Registered {
			t.Fatalf("shard %d gave a %v, which doesn't say that changes were passed over", e.Shard, e.Type)
		} else {
			seen = append(seen, *e.Instance)
		}
	}
	for _, in := range seen {
		delete(want, in.Service)
	}
	if len(want) > 0 {
		t.Errorf("missed %v", want)
	}

	must(c.SaveCursor(ctx, prefix, ""))
	if cursor := must(c.LoadCursor(ctx, prefix)); cursor != "" {
		t.Errorf("a deleted cursor is %q", cursor)
	}
}

func TestAStalledWatcherDelaysNobodyAndLosesNothing(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	stream := newName()
	stalled := must(c.WatchStream(ctx, stream, client.WatchOptions{BufferBytes: 1}))
	live := must(c.WatchStream(ctx, stream, client.WatchOptions{BufferBytes: 1}))
	var offsets []uint64
	for range 50 {
		must(c.Append(ctx, stream, make([]byte, 3000)))
		offsets = append(offsets, next(ctx, live).Offset)
	}
	for _, want := range offsets {
		if got := next(ctx, stalled).Offset; got != want {
			t.Fatalf("got offset %d, want %d", got, want)
		}
	}
	stalled.Close()
	_, err := stalled.Next(ctx)
	wantError(t, err, client.ErrClosed)
}

func TestWithoutAQuorumReadsFailAndStatusStillAnswers(t *testing.T) {
	cluster := ownCluster(t, time.Hour)
	ctx, c := connect(t, client.Config{Addrs: cluster.addrs})
	must(c.DiscoverPrefix(ctx, "", client.DiscoverOptions{}))
	cluster.stop[cluster.addrs[0]]()
	cluster.stop[cluster.addrs[1]]()

	short, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, err := c.DiscoverPrefix(short, "", client.DiscoverOptions{AllowPartial: true})
	wantError(t, err, context.DeadlineExceeded)
	if status := must(c.Status(ctx)); len(status.Nodes) != 1 || len(status.Silent) != 2 {
		t.Errorf("the status is %+v", status)
	}
}

func TestCloseRunsNoCallbackOnItsCaller(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	closeReturned, ranAfterClose := make(chan struct{}), make(chan bool)
	onChange := func(client.LeaseStatus) {
		select {
		case <-closeReturned: // As if it took a lock that the caller of Close holds.
			ranAfterClose <- true
		case <-time.After(10 * time.Second):
			t.Error("Close waits for a callback")
			close(ranAfterClose)
		}
	}
	must(c.Register(ctx, client.Instance{Service: newName(), Name: "1", TTL: time.Hour}, client.LeaseOptions{OnChange: onChange}))
	c.Close()
	close(closeReturned)
	<-ranAfterClose
}

// Such a watch would skip its snapshot, and so never list the instances that were live.
func TestARegistryWatchRefusesTheCursorOfAnotherFilter(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	cluster := must(c.Cluster(ctx))
	service, neighbour := newName(), newName()
	for cluster.ShardOf(neighbour) != cluster.ShardOf(service) {
		neighbour = newName()
	}
	resume := func(watch func(context.Context, string, client.WatchOptions) (*client.Watcher, error), name string, after client.Cursor) error {
		_, err := watch(ctx, name, client.WatchOptions{After: after})
		return err
	}

	watcher := must(c.WatchService(ctx, service, client.WatchOptions{}))
	snapshot := next(ctx, watcher)
	ack := must(c.RegisterOnce(ctx, client.Instance{Service: service, Name: "1"}, false))
	listing := must(c.Discover(ctx, service, client.DiscoverOptions{}))
	view := must(c.View(ctx, service))
	for _, cursor := range []client.Cursor{snapshot.Cursor(), ack.Cursor(), next(ctx, watcher).Cursor(), watcher.Cursor(), listing.Cursor(), view.Listing().Cursor()} {
		wantError(t, resume(c.WatchService, service, cursor), nil)
		wantError(t, resume(c.WatchService, neighbour, cursor), client.ErrBadCursor)
	}

	prefixWatcher := must(c.WatchPrefix(ctx, service, client.WatchOptions{}))
	prefixListing := must(c.DiscoverPrefix(ctx, service, client.DiscoverOptions{}))
	for _, cursor := range []client.Cursor{prefixWatcher.Cursor(), prefixListing.Cursor()} {
		wantError(t, resume(c.WatchPrefix, service, cursor), nil)
		wantError(t, resume(c.WatchPrefix, "", cursor), client.ErrBadCursor)
	}

	wantError(t, resume(c.WatchService, service, must(c.Append(ctx, service, nil)).Cursor()), client.ErrBadCursor)
	wantError(t, resume(c.WatchService, service, cluster.CursorAt(cluster.ShardOf(service), 0)), nil)
}

func TestTheLargestInstanceCanBeDrained(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	in := client.Instance{Service: newName(), Name: "1", Endpoint: strings.Repeat("x", api.MaxInstanceBytes), TTL: time.Hour}
	lease, err := c.Register(ctx, in, client.LeaseOptions{})
	for ; errors.Is(err, client.ErrInvalid); lease, err = c.Register(ctx, in, client.LeaseOptions{}) {
		in.Endpoint = in.Endpoint[1:]
	}
	must(must(lease, err).Update(ctx, in.Endpoint, nil, true))
	if l := must(c.Discover(ctx, in.Service, client.DiscoverOptions{})); len(l.Instances) != 1 || !l.Instances[0].Draining {
		t.Errorf("%d instances are listed, and none as draining", len(l.Instances))
	}
	must(lease.Deregister(ctx))
}
