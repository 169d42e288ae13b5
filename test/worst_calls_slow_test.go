//go:build slow

package test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/guard"
)

// stopToCollect keeps a node from allocating while it collects. All of that would pass for live, and under
// a flood it can be over a hundred MiB.
var stopToCollect = []string{"GODEBUG=gcstoptheworld=1"}

func TestNoCallMakesANodeHoldOverThreeTimesItsTokensMemory(t *testing.T) {
	started := clustertest.Start(t, localcluster.Config{Shards: 256, Secure: true, Args: leastMemory, Env: stopToCollect})
	all := withTokens(t, cluster{started, shell{t, started.Addrs()}})
	all.crowd()
	worst, idle := worstRequests(), all.markedBytes()
	for _, kind := range calls.All {
		name := path.Base(kind.Method)
		t.Run(name, func(t *testing.T) {
			c := all.in(t)
			token := c.token(name, client.Rights{Admin: everyName})
			defer c.revoke(name) // That ends whatever its calls have left.
			idle = min(idle, c.markedBytes())
			held := c.heapUnder(token, kind, worst[name]) - idle
			if t.Logf("%d MiB", held>>20); held > 3*guard.MinBytes {
				t.Errorf("a token with %d MiB holds %d", guard.MinBytes>>20, held>>20)
			}
		})
	}
}

func TestListsOfManyNamespacesAreCharged(t *testing.T) {
	started := clustertest.Start(t, localcluster.Config{Shards: 4, Secure: true, Args: leastMemory})
	c := withTokens(t, cluster{started, shell{t, started.Addrs()}})
	for i := range api.MaxNamespaces - 1 {
		check(t, c.admin.SetNamespace(deadline(t), fmt.Sprint(i, strings.Repeat("x", 240), "/"), client.NamespaceOptions{Rate: new(uint64(1))}))
	}
	token, idle := c.token("monitor", client.Rights{Monitor: true}), c.markedBytes()
	c.Node(2).Pause() // Each call now keeps two nodes' answers while it waits for the third.
	held := c.heapUnder(token, calls.Of(api.Tideline_Namespaces_FullMethodName), &api.NamespacesRequest{}) - idle
	if t.Logf("%d MiB", held>>20); held > guard.MinBytes {
		t.Errorf("a token with %d MiB holds %d", guard.MinBytes>>20, held>>20)
	}
}

// crowd gives each call something large to ask for.
func (c secureCluster) crowd() {
	ctx, long := deadline(c.t), strings.Repeat("x", 200)
	var writes errgroup.Group
	writes.SetLimit(32)
	for i := range 2000 {
		options := client.AppendOptions{Fence: client.Fence{Lock: "app/lock", Token: 1}}
		writes.Go(func() error { return errOf(c.admin.AppendWith(ctx, fmt.Sprint("app/small/", i, long), options, nil)) })
	}
	check(c.t, writes.Wait())
	for i := range 300 {
		check(c.t, errOf(c.admin.Append(deadline(c.t), fmt.Sprint("app/large/", i), make([]byte, 1<<20))))
	}
	for i := range 20 {
		check(c.t, errOf(c.admin.Put(deadline(c.t), fmt.Sprint("app/values/", i), make([]byte, 60<<10), client.PutOptions{})))
	}
	c.registerLarge("app/service", 20)
	c.registerLarge(api.MembersOf("app/crowded"), 20)
	check(c.t, errOf(c.admin.Join(deadline(c.t), "app/crowded", "app/none/", client.ConsumeOptions{TTL: time.Hour})))
	check(c.t, c.admin.CreateGroup(deadline(c.t), client.Group{Name: "app/idle", Streams: "app/small/"}, client.Start{}))
}

// markedBytes returns what a collection finds live at node 0, by its heap profile. Under load, liveBytes also has the garbage since then.
func (c secureCluster) markedBytes() (total int) {
	const samplingRate = 512 << 10
	var answer *http.Response
	eventually(c.t, "the node can check tokens", func() bool { // It can't for a moment after a second without CPU.
		answer = c.https(0, c.root, "/debug/pprof/heap?gc=1&debug=1", "")
		return answer.StatusCode != http.StatusServiceUnavailable
	})
	profile, err := io.ReadAll(answer.Body)
	check(c.t, err)
	for line := range strings.Lines(string(profile)) {
		var objects, bytes float64
		if _, err := fmt.Sscanf(line, "%f: %f [", &objects, &bytes); err == nil && objects > 0 {
			total += int(bytes / -math.Expm1(-bytes/objects/samplingRate))
		}
	}
	if total == 0 {
		c.t.Fatalf("the profile has no samples: %.200s", profile)
	}
	return total
}

// heapUnder returns node 0's live heap under as many calls as the token may have.
// Calls come and go, so this is the median of several samples.
func (c secureCluster) heapUnder(token string, kind *calls.Call, request proto.Message) int {
	const connections, each = 10, guard.MinBytes / 2 / guard.CallBytes / 10
	ctx, stop := context.WithCancel(metadata.AppendToOutgoingContext(c.t.Context(), "authorization", "Bearer "+token))
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	var sent atomic.Int64
	for range connections {
		conn, err := grpc.NewClient(c.addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.trust())),
			grpc.WithStaticStreamWindowSize(64<<10))
		check(c.t, err)
		defer conn.Close()
		for range each {
			callers.Go(func() { keepCalling(ctx, conn, kind, request, sync.OnceFunc(func() { sent.Add(1) })) })
		}
	}
	eventually(c.t, "every caller has sent a request", func() bool { return sent.Load() == connections*each })
	var samples []int
	for range 7 {
		time.Sleep(200 * time.Millisecond)
		held := c.markedBytes()
		if samples = append(samples, held); held > 16*guard.MinBytes {
			return held // The machine may not have much more.
		}
	}
	c.t.Log(samples)
	slices.Sort(samples)
	return samples[len(samples)/2]
}

// keepCalling repeats a call whenever it ends, and reads no answer before that. It makes a watch only once.
func keepCalling(ctx context.Context, conn *grpc.ClientConn, kind *calls.Call, request proto.Message, sent func()) {
	isPipeline := kind.Unary == nil && kind.Stream == nil
	watches := kind.Stream != nil || kind.Method == api.Tideline_WatchPipeline_FullMethodName
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: isPipeline, ServerStreams: kind.Unary == nil}, kind.Method)
		if err != nil {
			continue
		}
		err = call.SendMsg(request)
		for sent(); isPipeline && !watches && err == nil; {
			err = call.SendMsg(request)
		}
		if watches {
			<-ctx.Done()
		}
		for call.RecvMsg(new(emptypb.Empty)) == nil && isPipeline { // Most are refused.
		}
	}
}
