//go:build tools

package tools

import (
	"context"
	"net"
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

func (n *slowNode) Renew(_ context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	if r.Instance == "refused" && !n.hasRefused.Swap(true) {
		return nil, status.Error(codes.Unavailable, "not now")
	}
	time.Sleep(slowAnswer)
	return new(api.RenewResponse), nil
}

// Each holder waits for its first renewal. That must come in time, and count from when its own try was sent.
var slowHolders = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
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
    last = math.inf
    while 0 < (left := lease.remaining) <= last:
        last = left
        await asyncio.sleep(0.01)
    print(name, "at risk" if left == 0 else "overrated" if left > 6.5 else "renewed")
async def main():
    async with tideline.Tideline(timeout=60) as client:
        await client.register("web", "to connect", ttl=3600)
        await asyncio.gather(hold(client, "first"), hold(client, "refused"))
asyncio.run(main())`,
}

func checkSlowRenewals(t *testing.T, l language, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, new(slowNode))
	go server.Serve(listener)
	defer server.Stop()
	lines := `echo "$PROGRAM" >slow` + l.extension + "; " + l.exec("slow")
	output := run(t, "env", script(dir, lines, "PROGRAM="+slowHolders[l.name], addrVariable(listener.Addr().String()))...)
	expect(t, output, "first renewed", "refused renewed")
}
