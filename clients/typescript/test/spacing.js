// The producer keeps to a node's spacing. This needs no cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { URL } from "node:url";

const inner = (name) => import(new URL(name, import.meta.resolve("@harborline/tideline")));
const { Producer } = await inner("producer.js");
const { AppendManyRequest, AppendRequest, Outcomes } = await inner("generated/tideline.js");

for (const [name, spacingUs, bytes, atOnce, later] of [
  ["without a spacing, each append is sent at once", 0, 1, [1, 1, 1], []],
  ["small appends share the next message", 50_000, 1, [1], [2]],
  ["large appends are sent at once", 50_000, 16 << 10, [1, 1, 1], []],
]) {
  test(name, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const producer = new Producer({ timeoutMs: 60_000, maxPendingBytes: 1 << 20 });
    const sent = [];
    producer.attach((message) => sent.push(AppendManyRequest.decode(message).appends.length));
    producer.receive(Outcomes.create({ mark: Buffer.from("mark"), spacingUs }));
    for (let i = 0; i < 3; i++) {
      void producer.append(AppendRequest.create({ stream: "orders", events: [Buffer.alloc(bytes)] }));
      await setImmediate();
    }
    assert.deepEqual(sent.splice(0), atOnce);
    t.mock.timers.tick(50);
    assert.deepEqual(sent, later);
  });
}
