//go:build tools

package tools

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/client"
)

// These append once, and again when there is a file called "revoked". The first few may go out before the client has heard.
var revokedWriters = map[string]string{
	"node": `import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Tideline } from "@harborline/tideline";
const [client, outcomes] = [new Tideline({ timeoutMs: 60_000 }), []];
await client.append("s", "x");
console.log("stored");
while (!existsSync("revoked")) await setTimeout(10);
for (let i = 0; i < 30; i++) outcomes.push(await client.append("s", "x").then(() => "STORED", (e) => e.code));
console.log("outcomes:", ...new Set(outcomes.slice(5)), "only");
process.exit();`,
	"python": `import asyncio, os, tideline
async def main():
    async with tideline.Tideline(timeout=60) as client:
        await client.append("s", "x")
        print("stored", flush=True)
        while not os.path.exists("revoked"):
            await asyncio.sleep(0.01)
        outcomes = [(await asyncio.gather(client.append("s", "x"), return_exceptions=True))[0] for _ in range(30)]
        print("outcomes:", *{getattr(one, "code", "STORED") for one in outcomes[5:]}, "only", flush=True)
asyncio.run(main())`,
}

func checkAppendsAfterARevocation(t *testing.T, l language, dir string) {
	c, _, _ := startSecure(t)
	token, err := c.CreateToken(t.Context(), "writer", client.Rights{Write: []string{"s"}})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "writer"+l.extension), []byte(revokedWriters[l.name]), 0o644))
	env := []string{addrVariable(c.Addrs()...), "TIDELINE_CA=" + c.CA(), "TIDELINE_TOKEN=" + token}
	writer := start(t, "env", script(dir, l.exec("writer"), env...)...)
	await(t, writer.output, "stored")
	check(t, c.client.RevokeToken(t.Context(), "writer"))
	check(t, os.WriteFile(filepath.Join(dir, "revoked"), nil, 0o644))
	await(t, writer.output, "only")
	expect(t, writer.output(), "outcomes: UNAUTHENTICATED only")
}
