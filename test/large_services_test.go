package test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// registerMany registers instances of the service "web", each with so many bytes of metadata. Every other one is in zone 1.
func registerMany(t *testing.T, own *client.Client, count, bytes int) {
	var calls errgroup.Group
	calls.SetLimit(min(1000, 1<<20/bytes))
	for i := range count {
		in := client.Instance{Service: "web", Name: fmt.Sprint("i", i), TTL: time.Hour, Meta: map[string]string{"zone": fmt.Sprint(i % 2), "more": strings.Repeat("x", bytes)}}
		calls.Go(func() error { return errOf(own.RegisterOnce(t.Context(), in, false)) })
	}
	check(t, calls.Wait())
}

func expectStockClientsToListAndWatch(t *testing.T, count, bytes int) {
	c := startCluster(t, localcluster.Config{})
	registerMany(t, c.ownClient(), count, bytes)
	for _, addr := range c.Addrs()[:2] { // One at least is not the writer.
		stock, ctx, listed, watched := clustertest.StockGRPC(t, addr), deadline(t), 0, 0
		pages, err := stock.DiscoverPages(ctx, &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: "web"}})
		check(t, err)
		for page, err := pages.Recv(); err != io.EOF; page, err = pages.Recv() {
			check(t, err)
			if listed += len(page.Instances); (page.Cursor != "") != (listed == count) {
				t.Errorf("after %d instances, a page has the cursor %q", listed, page.Cursor)
			}
		}
		watch, err := stock.Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Service{Service: "web"}, Pages: true})
		check(t, err)
		for e := new(api.Event); e.Type != api.Event_SNAPSHOT; watched += len(e.Instances) {
			e, err = watch.Recv()
			check(t, err)
		}
		if listed != count || watched != count {
			t.Errorf("%s listed %d and watched %d of %d instances", addr, listed, watched, count)
		}
	}
}

func TestStockClientsListAndWatchAServiceOfOver4MiB(t *testing.T) {
	t.Parallel()
	expectStockClientsToListAndWatch(t, 250, 20_000)
}

func TestSubsetsAndChangesAreTheSameByEveryWayIn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	own, stock := c.ownClient(), clustertest.StockGRPC(t, c.addrs[0])
	registerMany(t, own, 100, 10)
	discover := func(o client.DiscoverOptions) client.Listing {
		l, err := own.Discover(deadline(t), "web", o)
		check(t, err)
		return l
	}
	names := func(l client.Listing) (names []string) {
		for _, in := range l.Instances {
			names = append(names, in.Name)
		}
		return names
	}
	subset := client.Subset{Key: "caller", Size: 5}
	whole, first := discover(client.DiscoverOptions{IncludeUnheard: true}), discover(client.DiscoverOptions{Subset: subset})
	inZone := discover(client.DiscoverOptions{Subset: subset, Meta: map[string]string{"zone": "1"}})
	for _, in := range first.Instances {
		if len(inZone.Instances) != 5 || slices.Contains(names(inZone), in.Name) != (in.Meta["zone"] == "1") {
			t.Fatalf("the subset is %v, and that of zone 1 is %v", names(first), names(inZone))
		}
	}
	if _, err := own.WatchService(deadline(t), "web", client.WatchOptions{After: first.Cursor()}); err == nil {
		t.Error("a watch of the whole service took a subset's cursor")
	}
	view, err := own.ViewSubset(deadline(t), "web", subset)
	check(t, err)
	watch, err := stock.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Service{Service: "web"}, Subset: &api.Subset{Key: "caller", Size: 5}})
	check(t, err)

	gone := first.Instances[0]
	check(t, errOf(own.Deregister(deadline(t), "web", gone.Name, gone.Incarnation)))
	second := names(discover(client.DiscoverOptions{Subset: subset}))
	if kept := slices.DeleteFunc(slices.Clone(second), func(name string) bool { return !slices.Contains(names(first), name) }); len(second) != 5 || len(kept) != 4 {
		t.Fatalf("without %s, the subset went from %v to %v", gone.Name, names(first), second)
	}
	eventually(t, "the view has the new subset", func() bool { return slices.Equal(names(view.Listing()), second) })
	for e := new(api.Event); !slices.EqualFunc(e.Instances, second, func(in *api.Registration, name string) bool { return in.Instance == name }); {
		e, err = watch.Recv()
		check(t, err)
	}
	if got := c.run("discover", "web", "--subset", "5", "--subset-key", "caller")[0].Instances; len(got) != 5 {
		t.Errorf("the command listed %v", got)
	}

	check(t, errOf(own.RegisterOnce(deadline(t), client.Instance{Service: "web", Name: "i50-new", TTL: time.Hour}, false)))
	changes := discover(client.DiscoverOptions{Since: whole.Cursor()})
	if !changes.OnlyChanges || !slices.Equal(names(changes.AppliedTo(whole)), names(discover(client.DiscoverOptions{}))) {
		t.Errorf("the changes %v and %v don't lead to the present list", names(changes), changes.Removed)
	}
	answer, err := stock.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: "web"}, Since: string(whole.Cursor())})
	if err != nil || !answer.OnlyChanges || len(answer.Instances) != 1 || !slices.Equal(answer.Removed, []string{gone.Name}) {
		t.Errorf("gRPC has the changes %v: %v", answer, err)
	}
	if got := c.run("discover", "web", "--since", string(whole.Cursor()))[0].Instances; len(got) != 1 {
		t.Errorf("the command has the changes %v", got)
	}
}
