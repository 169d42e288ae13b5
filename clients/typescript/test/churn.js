// Works through faults until SIGUSR2, and prints each outcome. test/tools/packages_churn_test.go checks them.
import { readdirSync } from "node:fs";
import { setImmediate, setTimeout } from "node:timers/promises";

import { RefusedError, Tideline, TidelineError } from "@harborline/tideline";

const [WATCHES, WRITTEN] = [2000, 50];
let [state, number, over] = [Number(process.env.SEED), 0, false];
const dice = (sides) => (state = (state * 48271) % 2147483647) % sides;
const times = (length, make) => Promise.all(Array.from({ length }, (_, i) => make(i)));
process.on("SIGUSR2", () => (over = true));

async function note(kind, name, text, write) {
  const outcome = await write.then(
    () => "acknowledged",
    (error) => {
      if (!(error instanceof TidelineError)) throw error;
      return error instanceof RefusedError ? "refused" : "unknown";
    },
  );
  console.log(kind, name, text, outcome);
  return outcome === "acknowledged";
}

function append(client, i, prefix = "") {
  const [stream, text] = [`churn/${i}`, `${prefix}${number++}`];
  return note("append", stream, text, client.append(stream, text));
}

async function closeAtRandom() {
  while (!over) {
    const client = new Tideline({ timeoutMs: 2000 });
    const working = times(2, async () => {
      const lease = await client.register("churn", String(number++)).catch(() => undefined);
      while (await append(client, dice(WRITTEN))) {
        const key = `churn/${number++}`;
        await note("put", key, "x", client.put(key, "x", { signal: lease?.signal }));
      }
    });
    await setTimeout(dice(1000));
    await client.close();
    await working;
  }
}

async function beSlow() {
  let most = 0;
  while (!over) {
    const turn = [0, 5, 30, 100][dice(4)];
    for (const until = performance.now() + 2000; performance.now() < until;) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, turn);
      await (turn ? setImmediate() : setTimeout(50));
    }
    most = Math.max(most, readdirSync("/proc/self/fd").length);
  }
  console.log("descriptors", most);
}

async function appendSteadily() {
  const appends = [];
  for (; !over; await setTimeout(20)) appends.push(append(client, dice(WRITTEN)));
  await Promise.all(appends);
}

async function follow(events, stream) {
  for await (const { type, data } of events) {
    if (type !== "PROGRESS") console.log("watched", stream, data.toString() || type);
    if (data.toString().startsWith("last")) return;
  }
}

const client = new Tideline({ timeoutMs: 60_000 });
const watches = await times(WATCHES, async (i) => {
  const events = client.watch({ stream: `churn/${i}` }, { since: "oldest" });
  await events.next();
  return events;
});
const following = watches.map((events, i) => follow(events, `churn/${i}`));
for (const idle of following.slice(WRITTEN)) idle.catch(() => undefined); // Closing ends them.
console.log("ready");
await Promise.all([beSlow(), appendSteadily(), closeAtRandom(), closeAtRandom()]);
await times(WRITTEN, async (i) => {
  while (!(await append(client, i, "last")));
});
await Promise.all(following.slice(0, WRITTEN));
await client.close();
console.log("all done");
