// Measures single appends of 100 bytes from one process, and reads every one back.
import assert from "node:assert/strict";

import { Tideline } from "@harborline/tideline";

const [SECONDS, CALLERS, STREAMS] = [10, 2000, 1000];
const client = new Tideline();
const streams = Array.from({ length: STREAMS }, () => ({ name: `bench/${crypto.randomUUID()}`, count: 0 }));
const payload = (number) => String(number).padEnd(100);
await client.read(streams[0].name);

const [began, cpuBefore] = [performance.now(), process.cpuUsage()];
async function caller() {
  while (performance.now() - began < SECONDS * 1000) {
    const stream = streams[Math.floor(STREAMS * Math.random() ** 4)]; // The busiest gets 18%.
    await client.append(stream.name, payload(stream.count++));
  }
}
await Promise.all(Array.from({ length: CALLERS }, caller));
const [seconds, cpu] = [(performance.now() - began) / 1000, process.cpuUsage(cpuBefore)];

let total = 0;
for (const { name, count } of streams) {
  let read = 0;
  for (let page = { more: true }; page.more;) {
    page = await client.read(name, { after: page.cursor });
    for (const event of page.events) assert.equal(event.data.toString(), payload(read++));
  }
  assert.equal(read, count);
  total += count;
}
console.log(
  `node: ${Math.round(total / seconds)} appends/s, ${((cpu.user + cpu.system) / total).toFixed(1)} us of CPU each`,
);
await client.close();
