//go:build tools

package tools

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// A relay passes a package's writes on to a cluster, and keeps the last try of each kind.
type relay struct {
	uselessNode
	cluster api.TidelineClient

	mu           sync.Mutex
	deletion     *api.DeleteStreamRequest
	registration *api.RegisterRequest
	creation     *api.PutRequest
	hasLostAPut  bool
}

func (r *relay) Get(ctx context.Context, request *api.GetRequest) (*api.Value, error) {
	return r.cluster.Get(ctx, request)
}

func (r *relay) DeleteStream(ctx context.Context, request *api.DeleteStreamRequest) (*api.WriteResponse, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deletion = request
	return r.cluster.DeleteStream(ctx, request)
}

// Register holds back the try that would replace the live instance.
func (r *relay) Register(ctx context.Context, request *api.RegisterRequest) (*api.RegisterResponse, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.GetReplaces() == 0 {
		return r.cluster.Register(ctx, request)
	}
	r.registration = request
	return nil, status.Error(codes.ResourceExhausted, "held back")
}

// Put loses the first try that has a fence, while the last holder stores the same bytes.
func (r *relay) Put(ctx context.Context, request *api.PutRequest) (*api.WriteResponse, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.Fence == nil {
		r.creation = request
	} else if !r.hasLostAPut {
		r.hasLostAPut = true
		request.Fence.Token--
		_, err := r.cluster.Put(context.WithoutCancel(ctx), request)
		return nil, status.Errorf(codes.Unavailable, "lost, and the rival got %v", err)
	}
	return r.cluster.Put(ctx, request)
}

var lateWriters = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
const client = new Tideline();
await Promise.allSettled([client.deleteStream("s"), client.register("web", "a"), client.put("new", "x")]);
await client.put("state", "same", { fence: { lock: "job", token: 8n } }).catch((e) => console.log(e.name));
process.exit();`,
	"python": `import asyncio, tideline
async def main():
    async with tideline.Tideline() as client:
        fenced = client.put("state", "same", fence=tideline.api.FencingToken(lock="job", token=8))
        calls = fenced, client.delete_stream("s"), client.register("web", "a"), client.put("new", "x")
        print(type((await asyncio.gather(*calls, return_exceptions=True))[0]).__name__)
asyncio.run(main())`,
}

func checkLateAndLostWrites(t *testing.T, l language, dir string) {
	conn, err := grpc.NewClient(startCluster(t).Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	ctx, cluster := t.Context(), api.NewTidelineClient(conn)
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	event := &api.AppendRequest{Stream: "s", Events: [][]byte{[]byte("x")}}
	must(cluster.Append(ctx, event))
	must(cluster.Put(ctx, &api.PutRequest{Key: "state", Data: &api.PutRequest_Text{Text: "old"}}))
	must(cluster.Register(ctx, &api.RegisterRequest{Registration: &api.Registration{Service: "web", Instance: "a", TtlMs: 3_600_000}}))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server, r := grpc.NewServer(grpc.WaitForHandlers(true)), &relay{cluster: cluster}
	api.RegisterTidelineServer(server, r)
	go server.Serve(listener)
	defer server.Stop()
	lines := `echo "$PROGRAM" >late` + l.extension + "; " + l.exec("late")
	output := run(t, "env", script(dir, lines, "PROGRAM="+lateWriters[l.name], addrVariable(listener.Addr().String()))...)
	if server.Stop(); !strings.Contains(output, "UnknownOutcomeError") {
		t.Errorf("a fenced put that was never stored ended with %q", output)
	}

	must(cluster.Append(ctx, event))
	must(cluster.Delete(ctx, &api.DeleteRequest{Key: "new", Force: true}))
	must(cluster.DrainInstance(ctx, &api.DrainInstanceRequest{Service: "web", Instance: "a", Force: true}))
	refused := func(_ any, err error) {
		if t.Helper(); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a late try got %v", err)
		}
	}
	refused(cluster.DeleteStream(ctx, r.deletion))
	refused(cluster.Put(ctx, r.creation))
	refused(cluster.Register(ctx, r.registration))
}
