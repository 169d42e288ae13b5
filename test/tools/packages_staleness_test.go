//go:build tools

package tools

import (
	"net"
	"testing"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
)

// A fadingNode begins a watch an hour stale, catches up once, and is silent from then on.
type fadingNode struct{ uselessNode }

func (*fadingNode) Watch(r *api.WatchRequest, call api.Tideline_WatchServer) error {
	if r.After == "" {
		_ = call.Send(&api.Event{Type: api.Event_SNAPSHOT, Cursor: "a", AsOfMs: -3_600_000})
		_ = call.Send(&api.Event{Type: api.Event_PROGRESS, Cursor: "a"})
	}
	<-call.Context().Done()
	return nil
}

var staleWatchers = map[string]string{
	"node": `import { setTimeout } from "node:timers/promises";
import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 60000 });
for (const lists of [client.watchLock("job"), client.watchInstances("web")]) {
  const { value } = await lists.next();
  if (!(value.stalenessMs >= 3600000)) throw new Error("it began at " + value.stalenessMs);
  lists.next().finally(() => process.exit(1));
  while (value.stalenessMs >= 3600000) await setTimeout(10);
  while (value.stalenessMs < 500) await setTimeout(10);
}
process.exit();`,
	"python": `import asyncio, tideline
async def main():
    async with tideline.Tideline(timeout=60) as client:
        for lists in client.watch_lock("job"), client.watch_instances("web"):
            value = await anext(lists)
            assert value == [] and value.staleness >= 3600
            following = asyncio.ensure_future(anext(lists))
            while not 0.5 <= value.staleness < 3600:
                await asyncio.sleep(0.01)
            assert following.cancel()
asyncio.run(main())`,
}

func checkWatchedListsStateTheirStaleness(t *testing.T, l language, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, new(fadingNode))
	go server.Serve(listener)
	defer server.Stop()
	lines := `echo "$PROGRAM" >stale` + l.extension + "; " + l.exec("stale")
	run(t, "env", script(dir, lines, "PROGRAM="+staleWatchers[l.name], addrVariable(listener.Addr().String()))...)
}
