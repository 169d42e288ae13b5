// The conformance suite's driver of this package. lab/audit/driver.go describes the commands.
import { createInterface } from "node:readline";
import { PassThrough } from "node:stream";

import { ConflictError, RefusedError, RetryAfter, Tideline, TidelineError } from "@harborline/tideline";

const client = new Tideline();
/** What each command has left behind, by its id. */
const made = new Map();

const place = ({ shard, epoch, offset }) => ({ shard, epoch, offset });
const plain = (event) => ({ ...place(event), type: event.type, stream: event.stream, text: event.data.toString() });
const condition = (revision) => ({ ifRevision: revision === undefined ? undefined : BigInt(revision) });

const commands = {
  append: async ({ name, texts, of }) => ({
    ack: place(await client.append(name, texts, { fence: made.get(of)?.fence })),
  }),
  async read({ name, after }) {
    const { events, cursor } = await client.read(name, { after });
    return { events: events.map(plain), cursor };
  },
  watch: ({ id, name, after }) => void made.set(id, client.watch({ stream: name }, { after })),
  async next({ of }) {
    const { value } = await made.get(of).next();
    return { events: [plain(value)], cursor: value.cursor };
  },

  async register({ id, name, instance, text, ttl }) {
    const lease = await client.register(name, instance, { endpoint: text, ttlMs: ttl, lingerMs: 0 });
    made.set(id, lease);
    return { ack: place(lease.write), number: lease.incarnation };
  },
  remaining({ of }) {
    made.get(of).signal.throwIfAborted();
    return { number: Math.floor(made.get(of).remainingMs) };
  },
  update: ({ of, text }) => made.get(of).update({ endpoint: text }),
  deregister: ({ of }) => made.get(of).deregister(),
  async discover({ name }) {
    const { instances, cursor } = await client.discover(name);
    return { instances: instances.map((one) => ({ ...one, ttl: one.ttlMs })), cursor };
  },

  async lock({ id, name, ttl }) {
    made.set(id, await client.lock(name, { ttlMs: ttl }));
    return { number: made.get(id).fence.token };
  },
  held: ({ of }) => ({ held: made.get(of).held }),
  unlock: ({ of }) => made.get(of).unlock(),

  async get({ name }) {
    const found = await client.get(name);
    return { text: found?.value.toString(), number: found?.revision };
  },
  put: async ({ name, text, revision }) => ({ number: await client.put(name, text, condition(revision)) }),
  delete: ({ name, revision }) => client.delete(name, condition(revision)),

  set_timer: ({ name, instance, text, delay }) => client.setTimer(name, instance, { afterMs: delay }, text),
  cancel_timer: async ({ name, instance }) => ({ held: await client.cancelTimer(name, instance) }),
  timers: async ({ name }) => ({ number: (await client.timers(name).next()).done ? 0 : 1 }),

  join({ id, name, text, ttl }) {
    const [queue, leaving] = [new PassThrough({ objectMode: true }), new AbortController()];
    const handler = (event, { attempt }) =>
      new Promise((resolve, reject) => queue.write({ event, attempt, resolve, reject }));
    client.consume(name, text, handler, { ttlMs: ttl, signal: leaving.signal }).then(
      () => queue.end(),
      (error) => queue.destroy(error),
    );
    made.set(id, { deliveries: queue[Symbol.asyncIterator](), leaving });
  },
  async take({ id, of }) {
    const { value } = await made.get(of).deliveries.next();
    made.set(id, value);
    return value && { events: [plain(value.event)], number: value.attempt };
  },
  acknowledge: ({ of }) => made.get(of).resolve(),
  fail: ({ of }) => made.get(of).reject(new Error("as ordered")),
  postpone: ({ of, delay }) => made.get(of).reject(new RetryAfter(delay)),
  leave: ({ of }) => made.get(of).leaving.abort(),
};

async function serve(command) {
  let reply;
  try {
    reply = await commands[command.do](command);
  } catch (error) {
    if (!(error instanceof TidelineError)) throw error;
    reply = {
      error: String(error),
      refused: error instanceof RefusedError,
      conflict: error instanceof ConflictError,
      cursor: error.resume,
    };
  }
  console.log(
    JSON.stringify({ ...reply, id: command.id }, (_, value) => (typeof value === "bigint" ? Number(value) : value)),
  );
}

for await (const line of createInterface(process.stdin)) void serve(JSON.parse(line));
await client.close();
