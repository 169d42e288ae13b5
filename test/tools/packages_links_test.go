//go:build tools

package tools

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// startProgram runs a language's program, which keeps running until the test ends.
func startProgram(t *testing.T, l language, dir, name string, programs map[string]string, env ...string) process {
	lines := `echo "$PROGRAM" >` + name + l.extension + "; " + l.exec(name)
	return start(t, "env", script(dir, lines, append(env, "PROGRAM="+programs[l.name])...)...)
}

// A slowLink is a proxy to one node. It holds back each connection's first bytes, and all share its rate to the callers.
type slowLink struct {
	dial time.Duration
	// perKiB is how long a KiB takes.
	perKiB time.Duration
	// carried counts the bytes to the callers.
	carried atomic.Int64
}

func (link *slowLink) to(t *testing.T, addr string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	wire := make(chan struct{}, 1)
	serve := func(caller net.Conn) {
		defer caller.Close()
		time.Sleep(link.dial)
		node, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer node.Close()
		defer context.AfterFunc(t.Context(), func() { node.Close() })()
		go func() {
			io.Copy(node, caller)
			node.Close()
		}()
		for packet := make([]byte, 4<<10); ; {
			n, err := node.Read(packet)
			wire <- struct{}{}
			time.Sleep(link.perKiB * time.Duration(n) >> 10)
			<-wire
			link.carried.Add(int64(n))
			if _, writeErr := caller.Write(packet[:n]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go serve(caller)
		}
	}()
	return addrVariable(listener.Addr().String())
}

// checkSlowDial has each dial take longer than any silence that a node is allowed, as TLS does by satellite.
func checkSlowDial(t *testing.T, l language, dir string) {
	link := (&slowLink{dial: 2500 * time.Millisecond}).to(t, startCluster(t).addr)
	reader := startProgram(t, l, dir, "far", map[string]string{
		"node": `import { Tideline } from "@harborline/tideline";
for (const client = new Tideline(); ; ) await client.get("key").then(() => (console.log("answered"), process.exit()), () => {});`,
		"python": `import asyncio, tideline
async def main():
    async with tideline.Tideline() as client:
        while any(await asyncio.gather(client.get("key"), return_exceptions=True)): pass
        print("answered", flush=True)
asyncio.run(main())`,
	}, link)
	await(t, reader.output, "answered")
}

// checkWatchesOnASlowLink has each watch's turn at the link come later than the silence that it allows.
func checkWatchesOnASlowLink(t *testing.T, l language, dir string) {
	const streams, size = 8, 400 << 10
	c, link := startCluster(t), &slowLink{perKiB: 5 * time.Millisecond}
	for i := range streams {
		c.append(fmt.Sprint("large/", i), strings.Repeat("x", size))
	}
	reader := startProgram(t, l, dir, "large", map[string]string{
		"node": `import { Tideline } from "@harborline/tideline";
const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
const [client, { watch }] = [new Tideline({ timeoutMs: 60_000 }), Connection.prototype];
Connection.prototype.watch = function (...all) { if (!this.hasPulse) console.log("detour"); return watch.call(this, ...all); };
await Promise.all(Array.from({ length: 8 }, async (_, i) => {
  for await (const { data } of client.watch({ stream: "large/" + i }, { since: "oldest" })) if (data.length) return;
}));
console.log("all have come");`,
		"python": `import asyncio, tideline
from tideline._connection import Connection
watch = Connection.watch
Connection.watch = lambda node, *rest: (node.has_pulse or print("detour"), watch(node, *rest))[1]
async def read(client, i):
    async for event in client.watch(f"large/{i}", since="oldest"):
        if event.data: return
async def main():
    client = tideline.Tideline(timeout=60)
    await asyncio.gather(*(read(client, i) for i in range(8)))
    print("all have come", flush=True)
    await asyncio.Future()
asyncio.run(main())`,
	}, link.to(t, c.addr))
	if output := await(t, reader.output, "all have come"); strings.Contains(output, "detour") {
		t.Errorf("watches have called again, and the link has carried %d bytes for %d", link.carried.Load(), streams*size)
	}
}

// checkMemberOnASlowLink wants a node to send a member little more than it reads, since its answers wait behind that.
func checkMemberOnASlowLink(t *testing.T, l language, dir string) {
	c, link := startCluster(t), new(slowLink)
	for i := range 32 {
		for range 4 {
			c.append(fmt.Sprint("backlog/", i), strings.Repeat("x", 50<<10))
		}
	}
	// It never acknowledges, and so reads no batch.
	member := startProgram(t, l, dir, "narrow", map[string]string{
		"node": `import { Tideline } from "@harborline/tideline";
const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
Connection.prototype.unary = () => new Promise(() => console.log("joined"));
await new Tideline().consume("narrow", "backlog/", () => {});`,
		"python": `import asyncio, tideline
from tideline._cluster import Cluster
from tideline._connection import Connection
dial = Cluster.dial
Cluster.dial = lambda cluster, addr, *_: dial(cluster, addr, True)  # As after a late answer, which its own tests stage.
Connection.unary = lambda *_: print("joined", flush=True) or asyncio.Future()
async def main():
    await tideline.Tideline().consume("narrow", "backlog/", print)
asyncio.run(main())`,
	}, link.to(t, c.addr))
	await(t, member.output, "joined")
	time.Sleep(2 * time.Second)
	if carried := link.carried.Load(); carried > 1<<20 {
		t.Errorf("the node has sent %d bytes ahead", carried)
	}
}

func checkLeaseEndsWithItsToken(t *testing.T, l language, dir string) {
	c, _, _ := startSecure(t)
	token, err := c.CreateToken(t.Context(), "holder", client.Rights{Write: []string{"web"}})
	check(t, err)
	holder := startProgram(t, l, dir, "revoked_holder", map[string]string{
		"node": `import { Tideline } from "@harborline/tideline";
const { signal } = await new Tideline({ timeoutMs: 60_000 }).register("web", "a", { ttlMs: 30_000 });
signal.addEventListener("abort", () => console.log(signal.reason.name, signal.reason.code));
console.log("registered");`,
		"python": `import asyncio, tideline
async def main():
    lease = await tideline.Tideline(timeout=60).register("web", "a", ttl=30)
    print("registered", flush=True)
    print(type(why := await lease.ended()).__name__, why.code, flush=True)
asyncio.run(main())`,
	}, addrVariable(c.Addrs()...), "TIDELINE_CA="+c.CA(), "TIDELINE_TOKEN="+token)
	await(t, holder.output, "registered")
	check(t, c.client.RevokeToken(t.Context(), "holder"))
	await(t, holder.output, "LeaseLostError UNAUTHENTICATED")
}

// checkKeeperKnowsTheMembers is for Node.js, whose thread has a client of its own. The one node that was given is gone.
func checkKeeperKnowsTheMembers(t *testing.T, l language, dir string) {
	c := startCluster(t)
	holder := startProgram(t, l, dir, "keeper", map[string]string{"node": `import { once } from "node:events";
import { Tideline } from "@harborline/tideline";
const { Names } = await import(new URL("names.js", import.meta.resolve("@harborline/tideline")));
const { learn } = Names.prototype;
Names.prototype.learn = function (members) { learn.call(this, members); console.log("learnt"); };
const [client, killed] = [new Tideline({ timeoutMs: 60_000 }), once(process, "SIGUSR2")];
await killed;
process.on("worker", (worker) => worker.once("message", () => (console.log("the thread has renewed"), process.exit())));
for (let lease; ; await new Promise((go) => setImmediate(go))) {
  if (!lease || lease.signal.aborted) lease = await client.register("web", "a", { ttlMs: 3000 });
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200);
}`}, addrVariable(c.addr))
	await(t, holder.output, "learnt")
	c.Nodes()[0].Kill()
	check(t, holder.cmd.Process.Signal(syscall.SIGUSR2))
	await(t, holder.output, "the thread has renewed")
}
