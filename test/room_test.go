package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

// leastMemory gives a node the smallest budgets, so that a little data fills them.
var leastMemory = []string{"--max-token-memory", fmt.Sprint(guard.MinBytes), "--pprof"}

// machine returns a gRPC client of node 0 with a connection of its own, which buffers little.
func (c secureCluster) machine(token string) (context.Context, api.TidelineClient) {
	conn, err := grpc.NewClient(c.addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.trust())),
		grpc.WithStaticStreamWindowSize(64<<10))
	check(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return metadata.AppendToOutgoingContext(deadline(c.t), "authorization", "Bearer "+token), api.NewTidelineClient(conn)
}

// registerLarge registers so many instances of 50 KiB.
func (c secureCluster) registerLarge(service string, instances int) {
	for i := range instances {
		in := client.Instance{Service: service, Name: fmt.Sprint(i), Endpoint: strings.Repeat("x", 50<<10), TTL: time.Hour}
		check(c.t, errOf(c.admin.RegisterOnce(deadline(c.t), in, false)))
	}
}

// liveBytes returns the size of node 0's heap after a collection.
func (c secureCluster) liveBytes() int {
	profile, err := io.ReadAll(c.https(0, c.root, "/debug/pprof/heap?gc=1&debug=1", "").Body)
	check(c.t, err)
	bytes, err := strconv.Atoi(string(regexp.MustCompile(`HeapAlloc = (\d+)`).FindSubmatch(profile)[1]))
	check(c.t, err)
	return bytes
}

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

func TestAFullNodeTakesRoomBackFromForwardedWatches(t *testing.T) {
	t.Parallel()
	const subscriptions, tokensThatFit = guard.MinBytes / 2 / api.SubscriptionBytes, 4
	c := startSecure(t, localcluster.Config{Args: leastMemory})
	writer, err := c.Writer(deadline(t), api.ShardOf("app/s", shards))
	check(t, err)
	ended := make(chan api.Code, tokensThatFit)
	for i := range tokensThatFit {
		conn := c.session(c.otherThan(writer.Addr), c.token(fmt.Sprint("greedy", i), readsApp))
		if got := c.subscribe(conn, writer.Addr, subscriptions); got[api.Code_OK] != subscriptions {
			t.Fatalf("token %d got %v", i, got)
		}
		go func() { ended <- firstFailure(conn) }()
	}
	if answer := ask(c.session(writer.Addr, c.token("modest", readsApp)), forwardedWatch(2, writer.Addr)); answer.GetCode() != api.Code_OK {
		t.Errorf("one more token got %v", answer)
	}
	if code := <-ended; code != api.Code_UNREACHABLE {
		t.Errorf("the watches that gave way got %v", code)
	}
}

// firstFailure returns the first code other than OK that a session gets, or OK if it is closed before that.
func firstFailure(conn net.Conn) api.Code {
	for answers := bufio.NewReader(conn); ; {
		answer := new(api.Response)
		payload, err := frame.Read(answers, api.MaxResponseBytes)
		if err != nil || answer.UnmarshalVTUnsafe(payload) != nil || answer.Code != api.Code_OK {
			return answer.Code
		}
	}
}
