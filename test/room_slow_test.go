//go:build slow || race

package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestLargeAnswersStayWithinATokensMemory(t *testing.T) {
	const services, instances = 8, 20 // A megabyte each.
	all := startSecure(t, localcluster.Config{Args: leastMemory})
	for i := range services {
		all.registerLarge(fmt.Sprint("app/", i), instances)
	}
	watchPrefix := &api.WatchRequest{Source: &api.WatchRequest_Prefix{Prefix: "app/"}}

	t.Run("prefix watches that nobody reads", func(t *testing.T) {
		c := all.in(t)
		ctx, calls := c.machine(c.token("unread", readsApp))
		before := c.liveBytes()
		for range 40 {
			check(t, errOf(calls.Watch(ctx, watchPrefix)))
		}
		eventually(t, "a watch is ended for want of room", func() bool {
			metrics, _ := io.ReadAll(c.https(0, c.root, "/metrics", "").Body)
			return regexp.MustCompile(`limit_hits_total{resource="answers"} [1-9]`).Match(metrics)
		})
		eventually(t, "the rest hold no more than the budget", func() bool { return c.liveBytes()-before < guard.MinBytes })
	})

	t.Run("a herd of look-ups takes turns", func(t *testing.T) {
		c := all.in(t)
		token := c.token("look-ups", readsApp)
		var herd errgroup.Group
		for range 40 {
			ctx, calls := c.machine(token)
			herd.Go(func() error {
				listing, err := calls.Discover(ctx, &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: "app/0"}})
				if err == nil && len(listing.Instances) != instances {
					return fmt.Errorf("a listing has %d instances", len(listing.Instances))
				}
				return err
			})
		}
		check(t, herd.Wait())
		for range 20 { // More than fit, unless each gives its room back.
			r := c.https(0, token, "/v1/discover?service=app/0", "")
			if _, err := io.Copy(io.Discard, r.Body); err != nil || r.StatusCode != http.StatusOK {
				t.Fatalf("over HTTP, a look-up got %s, %v", r.Status, err)
			}
		}
	})

	t.Run("a herd of watches takes turns, and each gets every event once", func(t *testing.T) {
		c := all.in(t)
		const events = 3
		token := c.token("watches", readsApp)
		var watches []api.Tideline_WatchClient
		for range 50 {
			ctx, calls := c.machine(token)
			w, err := calls.Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "app/large"}})
			check(t, err)
			check(t, errOf(w.Recv()))
			watches = append(watches, w)
		}
		var herd errgroup.Group
		for _, w := range watches {
			herd.Go(func() error {
				for next := byte(0); next < events; {
					e, err := w.Recv()
					switch {
					case err != nil:
						return err
					case e.Type == api.Event_PROGRESS:
					case e.Type != api.Event_APPENDED || e.Data[0] != next:
						return fmt.Errorf("in place of event %d, a watch got %v at %s", next, e.Type, e.Cursor)
					default:
						next++
					}
				}
				return nil
			})
		}
		for i := range byte(events) {
			check(t, errOf(c.admin.Append(deadline(t), "app/large", append([]byte{i}, make([]byte, 500<<10)...))))
		}
		check(t, herd.Wait())
	})

	t.Run("an answer that could never fit", func(t *testing.T) {
		c := all.in(t)
		c.registerLarge("app/more", 3*instances)
		ctx, calls := c.machine(c.token("all", readsApp))
		_, err := calls.Discover(ctx, &api.DiscoverRequest{Source: &api.DiscoverRequest_Prefix{Prefix: "app/"}, AllowPartial: true})
		if status.Code(err) != codes.ResourceExhausted {
			t.Errorf("it got %v", err)
		}
	})
}
