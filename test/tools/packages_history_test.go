//go:build tools

package tools

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// These append once. Whenever the next numbered file exists in STEPS, they write in each way, and count the successes.
// Step 1 is tried once, and step 2 until all succeed.
var steppedWriters = map[string]string{
	"node": `import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 2000 });
while (!(await client.append("s", "x").catch(() => false)));
console.log("step 0");
for (const step of [1, 2]) {
  while (!existsSync(process.env.STEPS + "/" + step)) await setTimeout(10);
  let done;
  do {
    const ends = await Promise.allSettled([client.append("s", "x"), client.put("k", "x"), client.register("web", "a" + Date.now())]);
    done = ends.filter((end) => end.status === "fulfilled").length;
  } while (step === 2 && done < 3);
  console.log("step", step, "wrote", done);
}`,
	"python": `import asyncio, os, time, tideline
async def main():
    client = tideline.Tideline(timeout=2)
    async def count(*calls):
        return sum(not isinstance(end, Exception) for end in await asyncio.gather(*calls, return_exceptions=True))
    while not await count(client.append("s", "x")): pass
    print("step 0", flush=True)
    for step in 1, 2:
        while not os.path.exists(f"{os.environ['STEPS']}/{step}"):
            await asyncio.sleep(0.01)
        while True:
            done = await count(client.append("s", "x"), client.put("k", "x"), client.register("web", f"a{time.time_ns()}"))
            if step == 1 or done == 3:
                break
        print("step", step, "wrote", done, flush=True)
asyncio.run(main())`,
}

// The two nodes that a recovery gave up run again while the recovered cluster is down. One client has every address,
// and another only a balancer's.
func checkSupersededNodesAreShunned(t *testing.T, l language, dir string) {
	c, steps := startCluster(t), t.TempDir()
	balancer := c.startHAProxy()
	earlier, earlierAddrs := c.Nodes()[1:], c.Addrs()[1:]
	localcluster.Kill(earlier...)
	await(t, func() string {
		return attempt(t, "sh", "-c", `"$@" && echo RECOVERED`, "sh",
			clustertest.Binary(t), "recover", "--addr", c.addr, "--lost", strings.Join(earlierAddrs, ","))
	}, "RECOVERED")
	added, err := c.Add()
	check(t, err)
	var writers []process
	for name, addrs := range map[string][]string{"direct": c.Addrs(), "balanced": {balancer}} {
		lines := `echo "$PROGRAM" >` + name + l.extension + "; " + l.exec(name)
		writers = append(writers, start(t, "env", script(dir, lines, "PROGRAM="+steppedWriters[l.name], "STEPS="+steps, addrVariable(addrs...))...))
	}
	for _, writer := range writers {
		await(t, writer.output, "step 0")
	}

	localcluster.Kill(c.Node(0), added)
	for _, n := range earlier {
		check(t, n.Start())
	}
	stranger, err := client.New(client.Config{Addrs: earlierAddrs, Timeout: patience})
	check(t, err)
	defer stranger.Close()
	for _, name := range []string{"s", "k", "web"} {
		_, err = stranger.Append(t.Context(), name, []byte("the earlier history serves"))
		check(t, err)
	}
	await(t, func() string { return attempt(t, "curl", "-s", "-w", "%{http_code}", "http://"+balancer+"/servingz") }, "200")
	check(t, os.WriteFile(filepath.Join(steps, "1"), nil, 0o644))
	for _, writer := range writers {
		expect(t, await(t, writer.output, "step 1 wrote"), "step 1 wrote 0")
	}

	localcluster.Kill(earlier...)
	check(t, c.Node(0).Start())
	check(t, added.Start())
	check(t, os.WriteFile(filepath.Join(steps, "2"), nil, 0o644))
	for _, writer := range writers {
		await(t, writer.output, "step 2 wrote 3")
	}
}

// A namingNode's pipelines name no history, and each answer to a Get names the one that is its key.
type namingNode struct {
	api.UnimplementedTidelineServer
	// pipelines gets the history that each AppendPipeline has named, and gets that of each Get of "last".
	pipelines, gets chan string
}

func namedHistory(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, api.HistoryHeader), ",")
}

func (n *namingNode) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	select {
	case n.pipelines <- namedHistory(call.Context()):
	default:
	}
	for call.Send(new(api.Outcomes)) == nil {
		time.Sleep(api.PulseInterval / 2)
	}
	return nil
}

func (n *namingNode) Get(ctx context.Context, r *api.GetRequest) (*api.Value, error) {
	if r.Key == "last" {
		n.gets <- namedHistory(ctx)
		return new(api.Value), nil
	}
	return new(api.Value), grpc.SetHeader(ctx, metadata.Pairs(api.HistoryHeader, r.Key))
}

const firstRecovery, secondRecovery = "000001-ffffffffffffffff", "000002-0000000000000001"

var historyGetters = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
const client = new Tideline();
for (const key of ["` + secondRecovery + `", "` + firstRecovery + `", "last"]) await client.get(key);
setInterval(() => {}, 1000);`,
	"python": `import asyncio, tideline
async def main():
    client = tideline.Tideline()
    for key in "` + secondRecovery + `", "` + firstRecovery + `", "last":
        await client.get(key)
    await asyncio.Event().wait()
asyncio.run(main())`,
}

// A call may reach another node than the pipeline has, as a renewal does. The client then leaves that pipeline, and
// no late answer from an earlier history, nor a node that names none, takes it back.
func checkAnyAnswerTellsOfALaterHistory(t *testing.T, l language, dir string) {
	node := &namingNode{pipelines: make(chan string, 100), gets: make(chan string, 100)}
	program := start(t, "env", against(t, node, l, dir, "histories", historyGetters)...)
	timeout := time.After(patience)
	next := func(names chan string) string {
		select {
		case name := <-names:
			return name
		case <-timeout:
			t.Fatalf("no further call has come:\n%s", program.output())
			return ""
		}
	}
	if got := next(node.gets); got != secondRecovery {
		t.Errorf("the last call named the history %q, want %q", got, secondRecovery)
	}
	for next(node.pipelines) != secondRecovery {
	}
}
