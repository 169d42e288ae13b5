//go:build tools

package tools

import (
	"os"
	"path/filepath"
	"testing"
)

// Each script starts 300 watches, and prints the most calls that were without an answer at once. The first 64 calls
// get none but WAITING, as for a shard that is down, and the rest must begin all the same.
var crowds = map[string]string{
	"node": `import { setTimeout } from "node:timers/promises";
import { Tideline } from "@harborline/tideline";
const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
const client = new Tideline({ timeoutMs: 60_000 });
let [calls, unanswered, most] = [0, 0, 0];
Connection.prototype.watch = async function* () {
  for (const stuck = ++calls <= 64; stuck; await setTimeout(100)) yield [{ type: "WAITING" }];
  most = Math.max(most, ++unanswered);
  await setTimeout(1);
  unanswered--;
  yield [{ type: "PROGRESS" }];
};
let begun = 0;
for (let i = 0; i < 300; i++) {
  client.watch({ stream: "crowd/" + i }, { since: "oldest" }).next().then(({ value }) => (begun += value.type === "PROGRESS" ? 1 : NaN));
}
while (begun < 300 - 64) await setTimeout(10);
console.log("begun", begun, "in calls", calls, "bounded", most <= 64);
process.exit();`,
	"python": `import asyncio, os
from tideline import Event, Tideline
from tideline._connection import Connection
calls = unanswered = most = 0
async def watch(*_):
    global calls, unanswered, most
    calls += 1
    stuck = calls <= 64
    while stuck:
        yield [Event(type=Event.WAITING)]
        await asyncio.sleep(0.1)
    unanswered += 1
    most = max(most, unanswered)
    await asyncio.sleep(0.001)
    unanswered -= 1
    yield [Event(type=Event.PROGRESS)]
async def main():
    Connection.watch, client, begun = watch, Tideline(timeout=60), 0
    watches = [client.watch(f"crowd/{i}", since="oldest") for i in range(300)]
    for first, _ in zip(asyncio.as_completed([asyncio.ensure_future(anext(one)) for one in watches]), range(300 - 64)):
        begun += (await first).type == Event.PROGRESS
    print("begun", begun, "in calls", calls, "bounded", most <= 64, flush=True)
    os._exit(0)
asyncio.run(main())`,
}

func checkCrowdOfWatches(t *testing.T, l language, dir string) {
	check(t, os.WriteFile(filepath.Join(dir, "crowd"+l.extension), []byte(crowds[l.name]), 0o644))
	printed := run(t, "env", script(dir, l.exec("crowd"), addrVariable(startCluster(t).Addrs()...))...)
	expect(t, printed, "begun 236 in calls 300 bounded "+map[string]string{"node": "true", "python": "True"}[l.name])
}
