// Measures what one watch delivers to a process whose 200 callers append events of 350 bytes. It reads a backlog.
import assert from "node:assert/strict";

import { Tideline } from "@harborline/tideline";

const [EVENTS, BATCH, CALLERS] = [600_000, 500, 200];
const client = new Tideline();
const stream = `bench/${crypto.randomUUID()}`;
const payload = (number) => String(number).padEnd(350);
for (let first = 0; first < EVENTS; first += BATCH) {
  await client.append(
    stream,
    Array.from({ length: BATCH }, (_, i) => payload(first + i)),
  );
}

let [appended, read] = [0, 0];
async function caller(_, name) {
  for (; read < EVENTS; appended++) await client.append(`${stream}/${name}`, payload(0));
}
const [began, callers] = [performance.now(), Array.from({ length: CALLERS }, caller)];
for await (const event of client.watch({ stream }, { since: "oldest" })) {
  if (event.type === "APPENDED") assert.equal(parseInt(event.data.toString("latin1", 0, 8)), read++);
  if (read === EVENTS) break;
}
const seconds = (performance.now() - began) / 1000;
console.log(`node: ${Math.round(read / seconds)} deliveries/s, beside ${Math.round(appended / seconds)} appends/s`);
await Promise.all(callers);
await client.close();
