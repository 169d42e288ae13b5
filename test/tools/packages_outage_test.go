//go:build tools

package tools

import (
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

type returningNode struct{ awkwardNode }

func (*returningNode) Consume(*api.ConsumeRequest, api.Tideline_ConsumeServer) error {
	return status.Error(codes.PermissionDenied, "the outage is over")
}

var earlyMembers = map[string]string{
	"node": `import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 500 });
client.consume("g", "s/", () => {}).catch((e) => console.log("the member got", e.code));
for (const _ of [1, 2]) await client.get("k").catch(() => {});
console.log("two timeouts have passed");`,
	"python": `import asyncio, tideline
async def main():
    client = tideline.Tideline(timeout=0.5)
    member = asyncio.create_task(client.consume("g", "s/", print))
    for _ in range(2):
        await asyncio.gather(client.get("k"), return_exceptions=True)
    print("two timeouts have passed", flush=True)
    await asyncio.wait([member])
    print("the member got", member.exception().code, flush=True)
    await asyncio.Future()
asyncio.run(main())`,
}

func checkMemberThatStartsInAnOutage(t *testing.T, l language, dir string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	lines := `echo "$PROGRAM" >early` + l.extension + "; " + l.exec("early")
	caller := start(t, "env", script(dir, lines, "PROGRAM="+earlyMembers[l.name], addrVariable(listener.Addr().String()))...)
	await(t, caller.output, "two timeouts have passed")
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, new(returningNode))
	go server.Serve(listener)
	defer server.Stop()
	await(t, caller.output, "the member got PERMISSION_DENIED")
}
