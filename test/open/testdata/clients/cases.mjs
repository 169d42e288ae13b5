// The TypeScript programs of the scripts in this folder.
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const { Tideline } = await import(`${process.env.ROOT}/clients/typescript/dist/index.js`);
const { ADDR, DIRECT, BIN } = process.env;
const control = process.env.CONTROL === "1";
const direct = new Tideline({ addrs: DIRECT });
const cli = (...args) => execFileSync(BIN, [...args, "--addr", DIRECT]);

const cases = {
  // The proxy passes 500 kB a second towards the node.
  async uplink() {
    let [left, connections] = [undefined, 0];
    const lost = new Promise((resolve) => (left = resolve));
    const proxy = net.createServer(async (caller) => {
      const [host, port] = ADDR.split(",")[0].split(":");
      const node = net.connect(Number(port), host);
      node.on("error", () => {}).pipe(caller);
      if (++connections > 1) left("left a node that was well");
      try {
        for await (const bytes of caller) await sleep(bytes.length / 500).then(() => node.write(bytes));
      } catch {
        node.destroy();
      }
    });
    await new Promise((resolve) => proxy.listen(7500, "127.0.0.1", resolve));
    const client = new Tideline({ addrs: "127.0.0.1:7500" });
    await client.append("warm", "x");
    setInterval(() => direct.append("feed", Buffer.alloc(5000)), 50);
    const follow = async () => {
      for await (const event of client.watch({ stream: "feed" })) void event;
    };
    if (!control) void follow();
    await sleep(1000);
    const events = Array.from({ length: 4 }, () => Buffer.alloc(1e6));
    const outcome = await Promise.race([lost, client.append("large", events).then(() => "stored", String)]);
    return [outcome !== "stored", outcome];
  },
};

const [bug, text] = await cases[process.argv[2]]();
console.log(bug ? "BUG" : "OK", text);
process.exit();
