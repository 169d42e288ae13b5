"""One append of the TypeScript package gets no outcome, as at a dead shard, and every other is acknowledged at once.
The others stop after 2,048. CONTROL=1: that one is acknowledged too."""

import subprocess
import sys

PROGRAM = """
import { setImmediate } from "node:timers/promises";
import { AppendManyRequest, AppendRequest, Outcomes } from "./clients/typescript/dist/generated/tideline.js";
import { Producer } from "./clients/typescript/dist/producer.js";
const producer = new Producer({ timeoutMs: 60_000, maxPendingBytes: 1 << 26 });
let [index, acknowledged] = [0n, 0];
producer.attach((message) => {
  const all = AppendManyRequest.decode(message).appends.map(({ stream }) => ({ stream, index: index++, write: {} }));
  const outcomes = all.filter(({ stream }) => stream !== "dead" || process.env.CONTROL);
  process.nextTick(() => producer.receive(Outcomes.create({ outcomes })));
});
producer.receive(Outcomes.create({ mark: Buffer.from("mark") }));
void producer.append(AppendRequest.create({ stream: "dead" }));
for (let i = 0; i < 3000; i++) producer.append(AppendRequest.create({ stream: "well" })).then(() => acknowledged++);
for (let turn = 0; turn < 100; turn++) await setImmediate();
console.log(acknowledged);
"""

ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], stdout=subprocess.PIPE, text=True)
print(f"expected 3000 appends to a sound shard to be acknowledged, got {ran.stdout}")
sys.exit(2 if ran.returncode else int(ran.stdout) < 3000)
