//go:build tools

package tools

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
)

// A trio is three nodes whose pulses never stop. The one that a client is at answers no append and no write of its own accord.
type trio struct {
	addrs []string
	// silent lets the standbys of the first node say take_over. crowded has the nodes tell their callers to look around.
	silent  chan struct{}
	crowded atomic.Bool

	mu   sync.Mutex
	seen []string
}

func (c *trio) note(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seen = append(c.seen, fmt.Sprintf(format, args...))
}

func (c *trio) notes() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return strings.Join(c.seen, "\n")
}

type trioNode struct {
	api.UnimplementedTidelineServer
	*trio
	name   string
	visits *atomic.Int64
}

func (n trioNode) AppendPipeline(call api.Tideline_AppendPipelineServer) error {
	visit := n.visits.Add(1)
	go func() {
		for r, err := call.Recv(); err == nil; r, err = call.Recv() {
			n.note("append %d, resent %v, in visit %d", r.Appends[0].Sequence, r.Resent, visit)
		}
	}()
	for pulse := (&api.Outcomes{Node: n.name, Members: n.addrs, Mark: []byte{1}}); call.Send(pulse) == nil; time.Sleep(api.PulseInterval / 2) {
		if pulse = new(api.Outcomes); n.crowded.Load() {
			pulse.Callers = 100
		}
	}
	return nil
}

func (n trioNode) RenewPipeline(call api.Tideline_RenewPipelineServer) error {
	for call.Send(&api.Outcomes{Node: n.name}) == nil {
		if _, err := call.Recv(); err == nil {
			n.note("a check at %s", n.name)
			return nil
		}
	}
	return nil
}

func (n trioNode) Standby(call api.Tideline_StandbyServer) error {
	r, err := call.Recv()
	if err != nil {
		return err
	}
	if r.Callers > 0 {
		return call.Send(&api.StandbyResponse{TakeOver: n.crowded.Swap(false)})
	}
	n.note("a standby for %s", r.Node)
	_ = call.Send(new(api.StandbyResponse))
	select {
	case <-n.silent:
		return call.Send(&api.StandbyResponse{TakeOver: true})
	case <-call.Context().Done():
		return nil
	}
}

// WatchPipeline gives a watch one event, which says where it began.
func (n trioNode) WatchPipeline(call api.Tideline_WatchPipelineServer) error {
	for {
		r, err := call.Recv()
		if err != nil {
			return err
		}
		for _, change := range r.Changes {
			if change.Start != nil {
				event := &api.Event{Type: api.Event_APPENDED, Cursor: change.Start.After + "+"}
				_ = call.Send(&api.WatchManyResponse{Parts: []*api.WatchManyResponse_Part{{Id: change.Id, Events: []*api.Event{event}}}})
			}
		}
	}
}

// DeleteGroup is answered only once the client has moved on. It is not safe to repeat.
func (n trioNode) DeleteGroup(ctx context.Context, _ *api.Group) (*api.GroupChanged, error) {
	visit := n.visits.Load()
	n.crowded.Store(true)
	for n.visits.Load() == visit && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return new(api.GroupChanged), nil
}

// movers make a write once their watch has moved for the first time.
var movers = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 60_000 });
client.append("s", "x");
for await (const { cursor } of client.watch({ stream: "s" }, { after: "c" })) {
  console.log("event", cursor + ".");
  if (cursor === "c++") client.call("deleteGroup", { force: true }).then(() => console.log("deleted"), console.log);
}`,
	"python": `import asyncio, tideline
from tideline import api
async def main():
    client = tideline.Tideline(timeout=60)
    client.append("s", "x")
    async for event in client.watch("s", after="c"):
        print("event", event.cursor + ".", flush=True)
        if event.cursor == "c++":
            await client.call("DeleteGroup", api.Group(force=True), api.GroupChanged)
            print("deleted", flush=True)
asyncio.run(main())`,
}

// startMover starts a client that has only the first node's address. rename gives each node's name from its address.
func startMover(t *testing.T, l language, dir, name string, rename func(string) string) (*trio, process) {
	c, visits := &trio{silent: make(chan struct{})}, new(atomic.Int64)
	var listeners []net.Listener
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		listeners, c.addrs = append(listeners, listener), append(c.addrs, listener.Addr().String())
	}
	for i, listener := range listeners {
		server := grpc.NewServer()
		api.RegisterTidelineServer(server, trioNode{trio: c, name: rename(c.addrs[i]), visits: visits})
		go server.Serve(listener)
		t.Cleanup(server.Stop)
	}
	lines := `echo "$PROGRAM" >` + name + l.extension + "; " + l.exec(name)
	return c, start(t, "env", script(dir, lines, "PROGRAM="+movers[l.name], addrVariable(c.addrs[0]))...)
}

// checkStandby has a client learn of a second node, go there when that says so, and then go on to one with fewer callers.
func checkStandby(t *testing.T, l language, dir string) {
	c, mover := startMover(t, l, dir, "mover", func(addr string) string { return addr })
	await(t, c.notes, "append 1, resent false", "a standby for")
	await(t, mover.output, "event c+.")
	select {
	case c.silent <- struct{}{}:
	case <-time.After(patience):
	}
	await(t, mover.output, "event c++.", "deleted", "event c+++.")
	await(t, c.notes, "append 1, resent true, in visit 3")
}

// checkBalancerIsNotPassed wants a client that has reached its node by another address to dial no member's own.
func checkBalancerIsNotPassed(t *testing.T, l language, dir string) {
	c, _ := startMover(t, l, dir, "balanced", func(addr string) string { return "behind-" + addr })
	checks := func(at string) int { return strings.Count(c.notes(), "a check at behind-"+at) }
	await(t, func() string { return fmt.Sprint(checks("") >= 6) }, "true")
	if checks(c.addrs[1])+checks(c.addrs[2]) > 0 {
		t.Errorf("the client has dialled a member:\n%s", c.notes())
	}
}
