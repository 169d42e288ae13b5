//go:build tools

package tools

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

// taskWorkers run each task until they drain. The one with the payload "retry" first asks for a retry.
var taskWorkers = map[string]string{
	"node": `import { setTimeout } from "node:timers/promises";
import { RetryAfter, Tideline } from "@harborline/tideline";
const [client, stop] = [new Tideline({ timeoutMs: 60_000 }), new AbortController()];
process.on("SIGTERM", () => stop.abort());
let failedAt;
await client.consume("workers", "tasks/", async (event, { signal, draining, attempt }) => {
  if (event.data.toString() === "retry") {
    if (attempt > 1) return console.log("attempt", attempt, performance.now() - failedAt >= 1000 ? "in time" : "early");
    failedAt = performance.now();
    throw new RetryAfter(1000);
  }
  console.log("began", event.stream);
  signal.addEventListener("abort", () => console.log("interrupted", event.stream));
  await new Promise((resolve) => draining.addEventListener("abort", resolve));
  await setTimeout(500);
  console.log("finished", event.stream);
}, { concurrency: 100, drainMs: 600_000, signal: stop.signal });
await client.close();`,
	"python": `import asyncio, signal, time, tideline
async def handle(event):
    global failed_at
    if event.data == b"retry":
        if event.attempt > 1:
            return print("attempt", event.attempt, "in time" if time.monotonic() - failed_at >= 1 else "early", flush=True)
        failed_at = time.monotonic()
        raise tideline.RetryAfter(1)
    print("began", event.stream, flush=True)
    try:
        await tideline.draining().wait()
        await asyncio.sleep(0.5)
    except asyncio.CancelledError:
        print("interrupted", event.stream, flush=True)
        raise
    print("finished", event.stream, flush=True)
async def main():
    async with tideline.Tideline(timeout=60) as client:
        member = asyncio.create_task(client.consume("workers", "tasks/", handle, concurrency=100, drain=600))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, member.cancel)
        await asyncio.wait([member])
asyncio.run(main())`,
}

// checkLongTasks has large tasks run through a stop, a kill and a freeze of every node in turn, and then through a drain.
func checkLongTasks(t *testing.T, l language, dir string) {
	const tasks = 40
	c := startCluster(t)
	for i := range tasks {
		c.append(fmt.Sprint("tasks/", i), strings.Repeat("x", 64<<10))
	}
	lines := `echo "$PROGRAM" >tasks` + l.extension + "; " + l.exec("tasks")
	worker := start(t, "env", script(dir, lines, "PROGRAM="+taskWorkers[l.name], addrVariable(c.Addrs()...))...)
	count := func(word string) string { return fmt.Sprintf("[%d]", strings.Count(worker.output(), word)) }
	await(t, func() string { return count("began") }, fmt.Sprintf("[%d]", tasks))

	// The member is at one node, and so meets each kind of fault.
	retries := 0
	expectAlive := func() {
		retries++
		c.append("tasks/retried", "retry")
		await(t, func() string { return count("attempt 2 in time") }, fmt.Sprintf("[%d]", retries))
	}
	for _, n := range c.Nodes() {
		check(t, n.Stop(t.Context()))
		check(t, n.Start())
		check(t, c.WaitRepaired(t.Context()))
	}
	expectAlive()
	for _, n := range c.Nodes() {
		n.Kill()
		check(t, n.Start())
		check(t, c.WaitRepaired(t.Context()))
	}
	expectAlive()
	for _, n := range c.Nodes() {
		n.Pause()
		awaitWriters(t, c)
		expectAlive()
		n.Resume()
		check(t, c.WaitRepaired(t.Context()))
	}

	check(t, worker.cmd.Process.Signal(syscall.SIGTERM))
	check(t, worker.cmd.Wait())
	if want := fmt.Sprintf("[%d]", tasks); count("began") != want || count("finished") != want || count("interrupted") != "[0]" {
		t.Errorf("of %d tasks, %s began, %s finished and %s were interrupted", tasks, count("began"), count("finished"), count("interrupted"))
	}
	group, err := c.client.GroupStatus(t.Context(), "workers")
	if check(t, err); len(group.Members) > 0 || group.Lag.Events > 0 {
		t.Errorf("the worker has left, and the group is %+v", group)
	}
}

// awaitWriters waits until every shard has failed over, since a failure beside that may go uncounted.
func awaitWriters(t *testing.T, c cluster) {
	_, err := c.client.Groups(t.Context(), "")
	check(t, err)
}
