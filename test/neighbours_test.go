package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestCallsToADeadShardLeaveRoomForTheOthers(t *testing.T) {
	t.Parallel()
	const shards = 16
	c := clustertest.Start(t, localcluster.Config{Nodes: 5, Shards: shards})
	routes, err := client.New(client.Config{Addrs: c.Addrs()})
	check(t, err)
	defer routes.Close()
	check(t, errOf(routes.Cluster(deadline(t))))

	const dead = "dead"
	_, replicas := routes.Route(api.ShardOf(dead, shards))
	frozen := replicas[:2]
	var healthy string
	for i := range 1000 {
		_, r := routes.Route(api.ShardOf(fmt.Sprint(i), shards))
		// Its writer and a follower survive, so it needs no new epoch.
		if !slices.Contains(frozen, r[0]) && (!slices.Contains(frozen, r[1]) || !slices.Contains(frozen, r[2])) {
			healthy = fmt.Sprint(i)
		}
	}
	var survivor *localcluster.Node
	for _, n := range c.Nodes() {
		if slices.Contains(frozen, n.Addr) {
			n.Pause()
		} else {
			survivor = n
		}
	}
	conn := dialGRPC(t, survivor)
	service := api.NewTidelineClient(conn)
	abandon := func(n int, method string, request any) {
		for range n {
			call, err := conn.NewStream(deadline(t), &grpc.StreamDesc{}, method)
			check(t, err)
			call.SendMsg(request) // It may have been refused already.
			call.CloseSend()
		}
	}
	discover := func(name string) *api.DiscoverRequest {
		return &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: name}}
	}
	large := [][]byte{make([]byte, api.DefaultMaxEventBytes)}

	// More bytes than a Go client lets wait, and more reads than a caller has slots for.
	abandon(34, api.Tideline_Append_FullMethodName, &api.AppendRequest{Stream: dead, Events: large})
	abandon(1030, api.Tideline_Discover_FullMethodName, discover(dead))
	abandon(60, api.Tideline_ReadLast_FullMethodName, &api.ReadLastRequest{Stream: dead, Count: 1})
	if _, err := service.Discover(deadline(t), discover(healthy)); err != nil {
		t.Errorf("a look-up in a healthy shard: %v", err)
	}
	if _, err := service.ReadLast(deadline(t), &api.ReadLastRequest{Stream: healthy, Count: 1}); err != nil {
		t.Fatalf("a read of a healthy shard: %v", err)
	}
	if _, err := service.Append(deadline(t), &api.AppendRequest{Stream: healthy, Events: large}); err != nil {
		t.Errorf("an append to a healthy shard: %v", err)
	}

	// More writes than a pipeline's window holds. Most are refused, and some wait.
	call, err := service.AppendPipeline(deadline(t))
	check(t, err)
	for range 6 {
		check(t, call.Send(appendsTo(dead, make([]string, api.MaxManyRequests)...)))
	}
	check(t, call.Send(appendsTo(healthy, "x")))
	for acknowledged := false; !acknowledged; {
		message, err := call.Recv()
		check(t, err)
		for _, o := range message.Outcomes {
			if acknowledged = o.Write != nil; acknowledged {
				break
			}
			if codes.Code(o.Code) != codes.Aborted {
				t.Fatalf("before the healthy shard's append, one got %v", o)
			}
		}
	}
}

func TestAStalledWatcherHoldsLittleOfANodesMemory(t *testing.T) {
	t.Parallel()
	const watchers, most = 20, 3 << 19
	c := startCluster(t, localcluster.Config{Args: []string{"--pprof"}})
	liveBytes := func() int {
		response, err := http.Get("http://" + c.addrs[0] + "/debug/pprof/heap?gc=1&debug=1")
		check(t, err)
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		check(t, err)
		bytes, err := strconv.Atoi(string(regexp.MustCompile(`HeapAlloc = (\d+)`).FindSubmatch(profile)[1]))
		check(t, err)
		return bytes
	}
	conn, err := grpc.NewClient(c.addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10))
	check(t, err)
	defer conn.Close()
	service := api.NewTidelineClient(conn)

	batch := &api.AppendRequest{Stream: "s", Events: slices.Repeat([][]byte{make([]byte, 1000)}, 50)}
	first, err := service.Append(deadline(t), batch)
	check(t, err)
	var last *api.WriteResponse
	for range 120 {
		last, err = service.Append(deadline(t), batch)
		check(t, err)
	}
	before := liveBytes()
	watch := func() api.Tideline_WatchClient {
		call, err := service.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "s"}, After: first.Cursor})
		check(t, err)
		nextEvent(t, call, api.Event_APPENDED)
		return call
	}
	for range watchers {
		watch()
	}
	// By the time that a later watcher has had everything, the others have had all they take.
	for reader := watch(); nextEvent(t, reader, api.Event_APPENDED).Cursor != last.Cursor; {
	}
	each := (liveBytes() - before) / watchers
	if t.Logf("each holds %d KiB", each>>10); each > most {
		t.Errorf("that is over %d KiB", most>>10)
	}
}
