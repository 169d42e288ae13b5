//go:build tools

package tools

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// slowAnswer is over a quarter of the TTL of slowHolders, which is 9 s.
const slowAnswer = 2500 * time.Millisecond

// A slowNode is slow to answer every renewal. It refuses the first try of the instance "refused".
type slowNode struct {
	uselessNode
	hasRefused atomic.Bool
}

func (n *slowNode) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	return serveRenewMany(ctx, r, n.Renew)
}

func (n *slowNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	return serveRenewals(call, "", n.Renew)
}

func (n *slowNode) Renew(_ context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	if r.Instance == "refused" && !n.hasRefused.Swap(true) {
		return nil, status.Error(codes.Unavailable, "not now")
	}
	time.Sleep(slowAnswer)
	return new(api.RenewResponse), nil
}

// slowHolders wait for the first renewal of each lease. That must come in time, and count from when its own try was sent.
var slowHolders = map[string]string{"node": `import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 60_000 });
await client.register("web", "to connect", { ttlMs: 3_600_000 });
await Promise.all(["first", "refused"].map(async (name) => {
  const lease = await client.register("web", name, { ttlMs: 9000 });
  let [last, left] = [Infinity, lease.remainingMs];
  for (; left > 0 && left <= last; [last, left] = [left, lease.remainingMs]) await new Promise((go) => setTimeout(go, 10));
  console.log(name, left === 0 ? "at risk" : left > 6500 ? "overrated" : "renewed");
}));
process.exit();`,
	"python": `import asyncio, math, tideline
async def hold(client, name):
    lease = await client.register("web", name, ttl=9)
    last, left = math.inf, lease.remaining
    while 0 < left <= last:
        await asyncio.sleep(0.01)
        last, left = left, lease.remaining
    print(name, "at risk" if not left else "overrated" if left > 6.5 else "renewed")
async def main():
    async with tideline.Tideline(timeout=60) as client:
        await client.register("web", "to connect", ttl=3600)
        await asyncio.gather(hold(client, "first"), hold(client, "refused"))
asyncio.run(main())`,
}

func checkSlowRenewals(t *testing.T, l language, dir string) {
	expect(t, run(t, "env", against(t, new(slowNode), l, dir, "slow", slowHolders)...), "first renewed", "refused renewed")
}

// against serves a node, and returns the arguments with which env runs a program that has its address and any others.
func against(t *testing.T, node api.TidelineServer, l language, dir, name string, programs map[string]string, others ...string) []string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	lines := `echo "$PROGRAM" >` + name + l.extension + "; " + l.exec(name)
	return script(dir, lines, "PROGRAM="+programs[l.name], addrVariable(append(others, listener.Addr().String())...))
}

// holders register LEASES instances of 3 s, which are named by number. They then keep printing how many are sure to be held.
var holders = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
const [client, leases] = [new Tideline({ timeoutMs: 60_000 }), []];
await Promise.all(Array.from({ length: 50 }, async (_, first) => {
  for (let i = first; i < process.env.LEASES; i += 50) leases.push(await client.register("web", String(i), { ttlMs: 3000 }));
}));
setInterval(() => console.log(leases.filter((lease) => lease.remainingMs > 0).length, "sure"), 100);`,
	"python": `import asyncio, os, tideline
async def main():
    client, leases = tideline.Tideline(timeout=60), []
    async def register(first):
        for i in range(first, int(os.environ["LEASES"]), 50):
            leases.append(await client.register("web", str(i), ttl=3))
    await asyncio.gather(*map(register, range(50)))
    while True:
        print(sum(lease.remaining > 0 for lease in leases), "sure", flush=True)
        await asyncio.sleep(0.1)
asyncio.run(main())`,
}

// startHolder returns a function that waits until the holder next says that so many of its leases are sure.
func startHolder(t *testing.T, node api.TidelineServer, l language, dir, name string, leases int, others ...string) (awaitSure func(int)) {
	holder := start(t, "env", append([]string{"LEASES=" + strconv.Itoa(leases), "env"}, against(t, node, l, dir, name, holders, others...)...)...)
	return func(count int) {
		t.Helper()
		old := len(holder.output())
		await(t, func() string { return "\n" + holder.output()[old:] }, "\n"+strconv.Itoa(count)+" sure")
	}
}

// A deafNode leaves the renewals of some instances unanswered.
type deafNode struct {
	uselessNode
	ignores func(instance string) bool
	// calls and tries count what is under way.
	calls, tries peak
}

// A peak is a count, with the most that it has been.
type peak struct {
	mu        sync.Mutex
	now, most int
}

// add returns the most so far.
func (p *peak) add(n int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now += n
	p.most = max(p.most, p.now)
	return p.most
}

func (n *deafNode) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	n.calls.add(1)
	defer n.calls.add(-1)
	return serveRenewMany(ctx, r, n.renew)
}

func (n *deafNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	n.calls.add(1)
	defer n.calls.add(-1)
	return serveRenewals(call, "", n.renew)
}

func (n *deafNode) Renew(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	n.calls.add(1)
	defer n.calls.add(-1)
	return n.renew(ctx, r)
}

func (n *deafNode) renew(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	if !n.ignores(r.Instance) {
		return new(api.RenewResponse), nil
	}
	n.tries.add(1)
	defer n.tries.add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

// checkUnansweredRenewals bounds the work that a stall gives a process with many leases, which must not fall behind for good.
func checkUnansweredRenewals(t *testing.T, l language, dir string) {
	const leases = 5000
	var stalled atomic.Bool
	n := &deafNode{ignores: func(string) bool { return stalled.Load() }}
	awaitSure := startHolder(t, n, l, dir, "unanswered", leases)
	awaitSure(leases)
	stalled.Store(true)
	awaitSure(0)
	// A slow machine may be late to end the tries whose time is up, so these bounds are loose.
	if calls, tries := n.calls.add(0), n.tries.add(0); calls > leases/20 || tries > 10*leases {
		t.Fatalf("%d calls were under way, with %d renewals", calls, tries)
	}
	stalled.Store(false)
	awaitSure(leases)
}

// checkRenewalsBesideADeadShard wants a lease to be renewed though each of its batches has one that gets no outcome.
func checkRenewalsBesideADeadShard(t *testing.T, l language, dir string) {
	awaitSure := startHolder(t, &deafNode{ignores: func(instance string) bool { return instance == "0" }}, l, dir, "beside", 20)
	awaitSure(19)
	time.Sleep(3 * time.Second) // Only renewals can have kept the others for longer.
	awaitSure(19)
}

// A balancedNodes is two nodes behind one address. The first three connections reach the same one. Once a node is frozen,
// every new connection reaches that, as may happen until a balancer has noticed.
type balancedNodes struct {
	uselessNode
	mu sync.Mutex
	// nodes and asked have each connection's node and its number of calls of RenewPipeline, by the caller's address.
	nodes map[string]string
	asked map[string]int
	// own is the node of the last AppendPipeline.
	own, frozen string
	// rescued counts the renewals since the freeze.
	rescued atomic.Int64
}

// nodeOf returns the node that a call has reached, and whether that is frozen.
func (n *balancedNodes) nodeOf(ctx context.Context) (string, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	caller := callerOf(ctx)
	if n.nodes[caller] == "" {
		n.nodes[caller] = cmp.Or(n.frozen, []string{"a", "b"}[max(len(n.nodes)-2, 0)%2])
	}
	return n.nodes[caller], n.nodes[caller] == n.frozen
}

func (n *balancedNodes) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	for ; call.Context().Err() == nil; time.Sleep(api.PulseInterval / 2) {
		if node, frozen := n.nodeOf(call.Context()); !frozen {
			n.mu.Lock()
			n.own = node
			n.mu.Unlock()
			_ = call.Send(&api.Outcomes{Node: node})
		}
	}
	return nil
}

func (n *balancedNodes) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	if _, frozen := n.nodeOf(ctx); frozen {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return serveRenewMany(ctx, r, n.Renew)
}

func (n *balancedNodes) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	node, frozen := n.nodeOf(call.Context())
	if frozen {
		<-call.Context().Done()
		return nil
	}
	n.mu.Lock()
	n.asked[callerOf(call.Context())]++
	n.mu.Unlock()
	return serveRenewals(call, node, n.Renew)
}

func (n *balancedNodes) Renew(ctx context.Context, _ *api.LeaseRequest) (*api.RenewResponse, error) {
	if _, frozen := n.nodeOf(ctx); frozen {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.frozen != "" {
		n.rescued.Add(1)
	}
	return new(api.RenewResponse), nil
}

// freezeOnceTwinned freezes the client's node if the client has kept a connection to the other, and reports whether it has.
func (n *balancedNodes) freezeOnceTwinned() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for caller, node := range n.nodes {
		if node != n.own && n.asked[caller] > 1 {
			n.frozen = n.own
		}
	}
	return n.frozen != ""
}

// checkTwin wants renewals to go on while no dial can reach a node that works.
func checkTwin(t *testing.T, l language, dir string) { expectTwin(t, l, dir, "twin") }

// checkTwinBesideADeadAddress is for a balancer whose name has a second address, at which nothing listens.
func checkTwinBesideADeadAddress(t *testing.T, l language, dir string) {
	expectTwin(t, l, dir, "dead_address", "127.0.0.1:1")
}

func expectTwin(t *testing.T, l language, dir, name string, others ...string) {
	n := &balancedNodes{nodes: map[string]string{}, asked: map[string]int{}}
	awaitSure := startHolder(t, n, l, dir, name, 1, others...)
	await(t, func() string { return fmt.Sprint("a connection to the other node: ", n.freezeOnceTwinned()) }, "true")
	await(t, func() string { return fmt.Sprint("renewed for over a TTL: ", n.rescued.Load() > 3) }, "true")
	awaitSure(1)
}

// A grudgingNode refuses three tries of every four.
type grudgingNode struct {
	uselessNode
	tries atomic.Int64
}

func (n *grudgingNode) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	return serveRenewMany(ctx, r, n.Renew)
}

func (n *grudgingNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	return serveRenewals(call, "", n.Renew)
}

func (n *grudgingNode) Renew(context.Context, *api.LeaseRequest) (*api.RenewResponse, error) {
	if n.tries.Add(1)%4 != 0 {
		return nil, status.Error(codes.Unavailable, "not now")
	}
	return new(api.RenewResponse), nil
}

// sluggards take a second for each turn of their loops, for longer than their lease's TTL. They then hang.
var sluggards = map[string]string{"node": `import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 60_000 });
const block = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
// A starved machine may take longer than a TTL to start the worker, so that comes first.
let works = false;
process.on("worker", (worker) => worker.once("message", () => (works = true)));
const first = await client.register("web", "first", { ttlMs: 3000 });
while (!works) await new Promise((go) => setImmediate(go, block(200)));
first.abandon();
const lease = await client.register("web", "a", { ttlMs: 10_000 });
let turns = 0;
for (; turns < 11 && lease.remainingMs; turns++) await new Promise((go) => setImmediate(go, block(1000)));
console.log("after slow turns", turns === 11 ? "held" : "at risk");
block(Infinity);`,
	"python": `import asyncio, time, tideline
async def main():
    lease = await tideline.Tideline(timeout=60).register("web", "a", ttl=10)
    turns = 0
    while turns < 11 and lease.remaining:
        time.sleep(1)
        await asyncio.sleep(0)
        turns += 1
    print("after slow turns", "held" if turns == 11 else "at risk", flush=True)
    time.sleep(3600)
asyncio.run(main())`,
}

// checkSlowLoop wants a renewal to need few turns of its program's loop, however many tries it takes, but some.
func checkSlowLoop(t *testing.T, l language, dir string) {
	n := new(grudgingNode)
	holder := start(t, "env", against(t, n, l, dir, "sluggard", sluggards)...)
	expect(t, await(t, holder.output, "after slow turns"), "after slow turns held")
	await(t, func() string {
		before := n.tries.Load()
		time.Sleep(4 * time.Second) // That is over a third of the TTL.
		return fmt.Sprint("renewals have stopped: ", n.tries.Load() == before)
	}, "true")
}
