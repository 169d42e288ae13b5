// The TypeScript programs of tester t2's scripts.
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const { Tideline } = await import(`${process.env.ROOT}/clients/typescript/dist/index.js`);
const control = process.env.CONTROL === "1";
const client = new Tideline({ addrs: process.env.ADDR, timeoutMs: 1000 * (process.env.CALL_TIMEOUT ?? 30) });
const ready = () => fs.writeFileSync("ready-TypeScript", "");
const tally = (failed) => JSON.stringify(Object.entries(Object.groupBy(failed, (r) => r.error)).map(([k, v]) => [k, v.length]).slice(0, 3));

async function traffic(streams, every) {
  const calls = [];
  await client.append("ts-first", "x");
  for (ready(); !fs.existsSync("done"); await sleep(every)) {
    for (const stream of streams) {
      const began = Date.now();
      const end = (error) => ({ stream, began, took: Date.now() - began, error });
      calls.push(client.append(stream, "x".repeat(100)).then(() => end(), (e) => end(`${e.name} ${e.code}: ${e.message}`.slice(0, 150))));
    }
  }
  return await Promise.all(calls);
}

const cases = {
  async quota() {
    const orders = (await traffic(["logs/ts", "orders/ts"], 100)).filter((r) => r.stream === "orders/ts");
    const [failed, slowest] = [orders.filter((r) => r.error), Math.max(...orders.map((r) => r.took))];
    return [failed.length > 0 || slowest > 5000, `${failed.length} of ${orders.length} failed, the slowest took ${slowest} ms ${tally(failed)}`];
  },

  // MORE
};

const [bug, text] = await cases[process.argv[2]]();
console.log(bug ? "BUG" : "OK", text);
process.exit();
