//go:build tools

package tools

import (
	"context"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// slowAnswer is over a quarter of the TTL of slowHolder, which is 9 s.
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

// slowHolder waits for the first renewal of each lease. That must come in time, and count from when its own try was sent.
const slowHolder = `import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 60_000 });
await client.register("web", "to connect", { ttlMs: 3_600_000 });
await Promise.all(["first", "refused"].map(async (name) => {
  const lease = await client.register("web", name, { ttlMs: 9000 });
  let [last, left] = [Infinity, lease.remainingMs];
  for (; left > 0 && left <= last; [last, left] = [left, lease.remainingMs]) await new Promise((go) => setTimeout(go, 10));
  console.log(name, left === 0 ? "at risk" : left > 6500 ? "overrated" : "renewed");
}));
process.exit();`

func checkSlowRenewals(t *testing.T, dir string) {
	expect(t, runAgainst(t, new(slowNode), languages[0], dir, "slow", slowHolder), "first renewed", "refused renewed")
}

// runAgainst returns the output of a program that has only this node.
func runAgainst(t *testing.T, node api.TidelineServer, l language, dir, name, program string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, node)
	go server.Serve(listener)
	defer server.Stop()
	lines := `echo "$PROGRAM" >` + name + l.extension + "; " + l.exec(name)
	return run(t, "env", script(dir, lines, "PROGRAM="+program, addrVariable(listener.Addr().String()))...)
}

// A deafNode answers no renewal.
type deafNode struct{ uselessNode }

func (*deafNode) Renew(ctx context.Context, _ *api.LeaseRequest) (*api.RenewResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// taskCounter prints how many tasks a lease has while its renewals go unanswered. A busy machine only lowers that.
const taskCounter = `import asyncio, statistics, tideline
async def main():
    async with tideline.Tideline(timeout=60) as client:
        await client.register("web", "to connect", ttl=3600)
        others, counts = len(asyncio.all_tasks()), []
        leases = [await client.register("web", str(i), ttl=3) for i in range(50)]
        while any(lease.remaining for lease in leases):
            await asyncio.sleep(0.01)
        for _ in range(100):
            counts.append((len(asyncio.all_tasks()) - others) / len(leases))
            await asyncio.sleep(0.01)
        print(round(statistics.median(counts)))
asyncio.run(main())`

// checkUnansweredRenewals bounds the work that an outage gives Python's event loop, which must not fall behind for good.
func checkUnansweredRenewals(t *testing.T, dir string) {
	output := runAgainst(t, new(deafNode), languages[1], dir, "unanswered", taskCounter)
	tasks, err := strconv.Atoi(strings.TrimSpace(output))
	check(t, err)
	// One keeps the lease. Each of its two ways has one, and gRPC has one for that way's call.
	if tasks > 5 {
		t.Errorf("each lease has %d tasks", tasks)
	}
}
