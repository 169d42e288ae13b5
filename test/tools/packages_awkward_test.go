//go:build tools

package tools

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// An awkwardNode stands for a cluster behind one address, with a different trouble for each kind of call.
type awkwardNode struct {
	uselessNode
	pipelines               sync.Map // by the caller's address
	watching, overtaken     atomic.Bool
	tries, renewed, lookUps atomic.Int64
}

func callerOf(ctx context.Context) string {
	p, _ := peer.FromContext(ctx)
	return p.Addr.String()
}

func (n *awkwardNode) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	n.pipelines.Store(callerOf(call.Context()), true)
	var appended atomic.Bool
	go func() {
		if _, err := call.Recv(); err == nil {
			n.overtaken.CompareAndSwap(false, !n.watching.Load())
			appended.Store(true)
		}
	}()
	for pulse := (&api.Outcomes{Mark: []byte("mark")}); call.Send(pulse) == nil; time.Sleep(api.PulseInterval / 2) {
		if appended.Load() {
			pulse = &api.Outcomes{Outcomes: []*api.Outcome{{Write: new(api.WriteResponse)}}}
		}
	}
	return nil
}

// Watch is slow to start, and then meets a loss.
func (n *awkwardNode) Watch(_ *api.WatchRequest, call api.Tideline_WatchServer) error {
	time.Sleep(300 * time.Millisecond)
	n.watching.Store(true)
	_ = call.Send(&api.Event{Type: api.Event_PROGRESS, Cursor: "start"})
	return status.Error(codes.DataLoss, "lost")
}

func (n *awkwardNode) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	return serveRenewMany(ctx, r, n.Renew)
}

func (n *awkwardNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	return serveRenewals(call, "", n.Renew)
}

// Renew fails once at the client's own node. Any other connection has reached a frozen one.
func (n *awkwardNode) Renew(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	if _, own := n.pipelines.Load(callerOf(ctx)); !own || r.Instance != "a" || n.tries.Add(1) == 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	n.renewed.Add(1)
	return new(api.RenewResponse), nil
}

// GetLock is silent for several timeouts.
func (n *awkwardNode) GetLock(ctx context.Context, _ *api.GetLockRequest) (*api.LockQueue, error) {
	if n.lookUps.Add(1) <= 3 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return nil, status.Error(codes.PermissionDenied, "the outage is over")
}

func (n *awkwardNode) Deregister(ctx context.Context, _ *api.LeaseRequest) (*api.WriteResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

var awkwardCallers = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
const [client, hasty] = [new Tideline({ timeoutMs: 60_000 }), new Tideline({ timeoutMs: 1000 })];
const watch = async () => { for await (const _ of client.watch({ streams: "s/" })); };
for (const call of [watch(), hasty.lock("l")]) call.catch((e) => console.log(e.name, e.code));
await client.append("s/1", "x");
await client.register("web", "a", { ttlMs: 3000 });
console.log("all done");`,
	"python": `import asyncio, tideline
async def main():
    client, hasty = tideline.Tideline(timeout=60), tideline.Tideline(timeout=1)
    async def watch():
        async for _ in client.watch(streams="s/"): pass
    async def cancelled():
        async with await client.register("web", "b", ttl=600):
            asyncio.current_task().cancel()
            await asyncio.Future()
    calls = [asyncio.create_task(call) for call in (watch(), hasty.lock("l").__aenter__())]
    for call in calls:
        call.add_done_callback(lambda c: print(type(c.exception()).__name__, c.exception().code, flush=True))
    await asyncio.sleep(0)
    await client.append("s/1", "x")
    await client.register("web", "a", ttl=3)
    done, _ = await asyncio.wait([asyncio.create_task(cancelled())], timeout=50)
    print("all done" if done else "deregistering holds up a cancellation", flush=True)
    await asyncio.Future()
asyncio.run(main())`,
}

func checkAwkwardNode(t *testing.T, l language, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server, n := grpc.NewServer(), new(awkwardNode)
	api.RegisterTidelineServer(server, n)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	lines := `echo "$PROGRAM" >awkward` + l.extension + "; " + l.exec("awkward")
	caller := start(t, "env", script(dir, lines, "PROGRAM="+awkwardCallers[l.name], addrVariable(listener.Addr().String()))...)
	for name, test := range map[string]func(*testing.T){
		"a watch ends at a loss":          func(t *testing.T) { await(t, caller.output, "RefusedError DATA_LOSS") },
		"a lock waits from its first try": func(t *testing.T) { await(t, caller.output, "RefusedError PERMISSION_DENIED") },
		"a frozen spare holds up no renewal": func(t *testing.T) {
			await(t, func() string { return strconv.FormatBool(n.renewed.Load() > 0) }, "true")
		},
		"an append waits for a watch, and a cancellation for nothing": func(t *testing.T) {
			defer func() {
				if n.overtaken.Load() {
					t.Error("an append overtook the start of a watch")
				}
			}()
			await(t, caller.output, "all done")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}
