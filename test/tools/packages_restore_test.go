//go:build tools

package tools

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// These write until the file "replaced" exists, and then once more in each way.
var steadyWriters = map[string]string{
	"node": `import { existsSync } from "node:fs";
import { Tideline } from "@harborline/tideline";
process.on("warning", (warning) => console.log(warning.message));
const client = new Tideline({ timeoutMs: 1000 });
const write = () => Promise.allSettled([client.append("s", "x"), client.put("k", "x"), client.register("web", "a")]);
while ((await write())[0].status !== "fulfilled");
client.consume("g", "s", () => {});
console.log("writing");
while (!existsSync(process.env.REPLACED)) await write();
await write();
console.log("written");`,
	"python": `import asyncio, os, tideline
async def main():
    client = tideline.Tideline(timeout=1)
    def write():
        calls = client.append("s", "x"), client.put("k", "x"), client.register("web", "a")
        return asyncio.gather(*calls, return_exceptions=True)
    while isinstance((await write())[0], Exception): pass
    member = asyncio.create_task(client.consume("g", "s", lambda _: asyncio.sleep(0)))
    print("writing", flush=True)
    while not os.path.exists(os.environ["REPLACED"]):
        await write()
    await write()
    print("written", flush=True)
    await member
asyncio.run(main())`,
}

// A new cluster at the old one's addresses must stay empty, or it would refuse a restore.
func checkNewClusterIsLeftAlone(t *testing.T, l language, dir string) {
	c, replaced := startCluster(t), filepath.Join(t.TempDir(), "replaced")
	lines := `echo "$PROGRAM" >steady` + l.extension + "; " + l.exec("steady")
	writer := start(t, "env", script(dir, lines, "PROGRAM="+steadyWriters[l.name], "REPLACED="+replaced, addrVariable(c.Addrs()...))...)
	await(t, writer.output, "writing")
	localcluster.CutPower(c.Nodes()...)
	for _, n := range c.Nodes() {
		check(t, os.RemoveAll(n.Dir))
	}
	check(t, c.Boot(t.Context()))
	check(t, os.WriteFile(replaced, nil, 0o644))
	await(t, writer.output, "written")

	reader, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
	check(t, err)
	defer reader.Close()
	groups, err := reader.Groups(t.Context(), "")
	check(t, err)
	if len(groups) > 0 {
		t.Errorf("the new cluster has the groups %+v", groups)
	}
	for shard := range uint32(4) {
		page, err := reader.ReadShard(t.Context(), shard, client.ReadOptions{Limit: 1})
		check(t, err)
		if page.End > 0 {
			t.Fatalf("shard %d of the new cluster has %d records", shard, page.End)
		}
	}
	await(t, writer.output, "no node has served this client", "is not in the cluster that this client began with")
}
