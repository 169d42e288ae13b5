// What the conformance suite doesn't cover. It needs an unused cluster without TLS at TIDELINE_ADDR.
import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import dns from "node:dns/promises";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:net";
import { after, test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { URL } from "node:url";

import { ConflictError, offered, RetryAfter, Tideline } from "@harborline/tideline";

const client = new Tideline({ timeoutMs: 60_000 });
after(() => client.close());

const unique = () => `node/${crypto.randomUUID()}`;
const inner = (name) => import(new URL(name, import.meta.resolve("@harborline/tideline")));
const texts = (page) => page.events.map((event) => event.data.toString());
const refused = (code) => ({ name: "RefusedError", code });
const stored = async (service) => (await client.discover(service)).instances[0];
/** A write that is repeated after an unknown outcome may conflict with itself. */
const unlessUnknown = (error) => assert.match(error.code, /UNKNOWN|FAILED_PRECONDITION/);

/** The outcome of a put is unknown if its answer is lost, which on a slow machine can happen without any fault. */
async function store(key, value, options) {
  while ((await client.get(key))?.value.toString() !== value) {
    await client.put(key, value, options).catch((error) => assert.equal(error.code, "UNKNOWN"));
  }
}

async function update(lease, changes) {
  await lease.update(changes).catch((error) => (assert.equal(error.code, "UNKNOWN"), update(lease, changes)));
}

async function until(iterator, wanted) {
  for (;;) {
    const { value } = await iterator.next();
    if (wanted(value)) return value;
  }
}

test("an append keeps its bytes, headers and condition", async () => {
  const [stream, buffer] = [unique(), Buffer.from("one")];
  const appending = client.append(stream, [buffer, "två"], { headers: { type: "a" }, ifLast: "" });
  buffer.fill(0);
  const { cursor } = await appending;
  await assert.rejects(client.append(stream, "rival", { ifLast: "" }), ConflictError);
  await client.append(stream, "three", { ifLast: cursor });
  const page = await client.readLast(stream, 5);
  assert.deepEqual(texts(page), ["one", "två", "three"]);
  assert.deepEqual(page.events[1].headers, { type: "a" });
});

test("a trace goes from an append or a timer to its handler, whose failure passes the hook", async (t) => {
  const [name, trace, done, seen, failures] = [unique(), new AsyncLocalStorage(), new AbortController(), {}, []];
  const tracing = {
    inject: (headers) => (headers.traceparent = trace.getStore()),
    around: (event, handle) =>
      trace.run(event.headers.traceparent, handle).catch((error) => {
        failures.push(error.message);
        throw error;
      }),
  };
  const traced = new Tideline({ timeoutMs: 60_000, tracing });
  t.after(() => traced.close());
  await trace.run("a", () => traced.append(name, "append"));
  await trace.run("b", () => traced.append(name, "own", { headers: { traceparent: "given" } }));
  await trace.run("c", () => traced.setTimer(name, "t", { afterMs: 0 }, "timer"));
  const handle = (event) => {
    if (failures.length === 0) throw new Error("once");
    seen[event.data] = trace.getStore();
    if (event.headers.timer) done.abort();
  };
  await traced.consume(name, name, handle, { signal: done.signal });
  assert.deepEqual([seen, failures], [{ append: "a", own: "given", timer: "c" }, ["once"]]);
});

test("a number of the wrong type is refused by name, and has no effect", async () => {
  const [name, signal] = [unique(), AbortSignal.timeout(60_000)];
  const calls = [
    ["ttlMs", (ttlMs) => client.lock(name, { ttlMs, signal })],
    ["ttlMs", (ttlMs) => client.register(name, "a", { ttlMs })],
    ["lingerMs", (lingerMs) => client.register(name, "a", { lingerMs })],
    ["limit", (limit) => client.read(name, { limit })],
    ["count", (count) => client.readLast(name, count)],
    ["maxStalenessMs", (maxStalenessMs) => client.discover(name, { maxStalenessMs })],
    ["size", (size) => client.watchInstances(name, { subset: { key: "k", size } }).next()],
    ["revision", (ifRevision) => client.put(name, "x", { ifRevision })],
    ["token", (token) => client.append(name, "x", { fence: { lock: "l", token } })],
    ...["ttlMs", "parkAfter", "concurrency", "maxBytes", "drainMs"].map((option) => [
      option,
      (value) => client.consume(name, name, () => {}, { [option]: value, signal }),
    ]),
    ...["timeoutMs", "maxPendingBytes"].map((option) => [
      option,
      async (value) => new Tideline({ [option]: value }).close(),
    ]),
  ];
  for (const [option, call] of calls) {
    for (const value of ["1000", [1000], true, -1]) {
      await assert.rejects(call(value), { ...refused("INVALID_ARGUMENT"), message: new RegExp(`^${option} must be`) });
    }
  }
  assert.deepEqual(await client.lockQueue(name), []);
  assert.equal(await stored(name), undefined);
});

test("a put and a waiter get past a loss that a get reports", async (t) => {
  const [{ Connection }, { fromCode }] = await Promise.all([inner("connection.js"), inner("errors.js")]);
  const { unary } = Connection.prototype;
  const refusals = { Get: [15, 15], Put: [15, 15], GetLock: [15, 5] };
  t.mock.method(Connection.prototype, "unary", function (call, ...rest) {
    const method = call.path.split("/").at(-1);
    if (refusals[method]?.length) return Promise.reject(fromCode(refusals[method].pop(), "refused"));
    return method === "Put" ? Promise.resolve({ revision: 7n }) : unary.call(this, call, ...rest);
  });
  await assert.rejects(client.get(unique()), refused("DATA_LOSS"));
  await assert.rejects(client.put(unique(), "x", { ifRevision: 1n }), refused("DATA_LOSS"));
  assert.equal(await client.put(unique(), "x"), 7n);
  await (await client.lock(unique())).unlock();
  assert.deepEqual(Object.values(refusals).flat(), []);
});

test("a watch since now is refused", () => {
  for (const since of ["now", " Now "]) {
    assert.throws(() => client.watch({ stream: unique() }, { since }), refused("INVALID_ARGUMENT"));
  }
});

test("a watch misses no append that is made before its first event is asked for", async () => {
  for (let i = 0; i < 50; i++) {
    const streams = unique();
    const events = client.watch({ streams });
    await client.append(`${streams}/s`, "early");
    await events.next();
    await client.append(`${streams}/s`, "late");
    assert.equal((await until(events, ({ type }) => type === "APPENDED")).data.toString(), "early");
    await events.return();
  }
});

test("a watch that is closed unread holds no append and keeps no call", async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [{ watch }, stream, signals] = [Connection.prototype, unique(), []];
  const types = ["PAGE", "PROGRESS"]; // Only the second begins a watch.
  t.mock.method(Connection.prototype, "watch", async function* (request, signal) {
    if (request.stream !== stream) return yield* watch.call(this, request, signal);
    yield [{ type: types[signals.push(signal) - 1] }];
    await setTimeout(600_000, undefined, { signal });
  });
  for (const i of types.keys()) {
    const events = client.watch({ stream });
    while (!signals[i]) await setTimeout(10);
    await events.return();
    await client.append(stream, "stored");
    assert.ok(signals[i].aborted);
  }
});

test("a watch without a cursor misses no append that follows it", async () => {
  for (let i = 0; i < 50; i++) {
    const stream = unique();
    const events = client.watch({ stream }, { since: i % 2 ? "0s" : "" });
    const first = until(events, ({ type }) => type === "APPENDED");
    await client.append(stream, "early");
    while (!(await Promise.race([first, setTimeout(100)]))) await client.append(stream, "late");
    assert.equal((await first).data.toString(), "early");
    await events.return();
  }
});

test("a watch without a cursor misses no append, though its call is slow to arrive", async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [{ watch }, name] = [Connection.prototype, unique()];
  await client.append(unique(), "connected");
  t.mock.method(Connection.prototype, "watch", async function* (...rest) {
    await Promise.race([early, setTimeout(1000)]); // It ends sooner only if the append overtakes the watch.
    await setTimeout(50);
    yield* watch.apply(this, rest);
  });
  const events = client.watch({ stream: name });
  const first = events.next();
  const early = client.append(name, "early");
  await Promise.all([first, early]);
  await client.append(name, "late");
  assert.equal((await until(events, ({ type }) => type === "APPENDED")).data.toString(), "early");
});

test("a duration counts from the call through an outage", async (t) => {
  const { Cluster } = await import(new URL("cluster.js", import.meta.resolve("@harborline/tideline")));
  const [{ current }, group, stop, began] = [Cluster.prototype, unique(), new AbortController(), performance.now()];
  const stream = `${group}/s`;
  await client.append(stream, "inside");
  const window = Math.ceil(performance.now() - began) + 4000;
  const [since, outage, handled] = [`${window}ms`, setTimeout(window), []];
  t.mock.method(Cluster.prototype, "current", function (...rest) {
    return outage.then(() => current.apply(this, rest));
  });
  const handle = (event) => (handled.push(event), stop.abort());
  const [page, watched] = await Promise.all([
    client.read(stream, { since }),
    until(client.watch({ stream }, { since }), ({ type }) => type === "APPENDED"),
    client.consume(group, `${group}/`, handle, { from: since, signal: stop.signal }),
    outage.then(() => client.append(stream, "later")),
  ]);
  assert.deepEqual([texts(page)[0], ...texts({ events: [watched, handled[0]] })], ["inside", "inside", "inside"]);
});

test("a duration counts from the call, though that is slow to arrive", async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [{ unary }, group, stop] = [Connection.prototype, unique(), new AbortController()];
  const [stream, began] = [`${group}/s`, performance.now()];
  await client.append(stream, "inside");
  const window = Math.ceil(performance.now() - began) + 1500;
  const [since, arrival, handled] = [`${window}ms`, setTimeout(window + 100), []];
  t.mock.method(Connection.prototype, "unary", function (...rest) {
    return arrival.then(() => unary.apply(this, rest));
  });
  for (const method of ["stream", "watch"]) {
    const answers = Connection.prototype[method];
    t.mock.method(Connection.prototype, method, async function* (...rest) {
      await arrival;
      yield* answers.apply(this, rest);
    });
  }
  const handle = (event) => (handled.push(event), stop.abort());
  const [page, watched] = await Promise.all([
    client.read(stream, { since }),
    until(client.watch({ stream }, { since }), ({ type }) => type === "APPENDED"),
    client.consume(group, `${group}/`, handle, { from: since, signal: stop.signal }),
    arrival.then(() => client.append(stream, "later")),
  ]);
  assert.deepEqual([texts(page)[0], ...texts({ events: [watched, handled[0]] })], ["inside", "inside", "inside"]);
});

test("now is the time of the call, though that is slow to arrive", async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const { Cluster } = await import(new URL("cluster.js", import.meta.resolve("@harborline/tideline")));
  const [{ unary, watch }, stream, overtook] = [Connection.prototype, unique(), []];
  const other = new Tideline({ timeoutMs: 60_000 });
  t.after(() => other.close());
  const dates = t.mock.method(Cluster.prototype, "date").mock;
  /** Returns the event's time, once that is past. */
  const append = async (text) => {
    await other.append(stream, text);
    const time = Number((await other.readLast(stream)).events[0].timeMs);
    while (Date.now() < time + 2) await setTimeout(2);
    return time;
  };
  const overtake = async () => {
    const { askedByUnixMs } = dates.calls.at(-1).result;
    let text;
    while ((await append((text = unique()))) < askedByUnixMs);
    overtook.push(text);
  };
  t.mock.method(Connection.prototype, "unary", async function (call, ...rest) {
    if (call.path.endsWith("/Read") && call.body.includes(stream)) await overtake();
    return await unary.call(this, call, ...rest);
  });
  t.mock.method(Connection.prototype, "watch", async function* (request, ...rest) {
    if (request.stream === stream) await overtake();
    yield* watch.call(this, request, ...rest);
  });

  await append("before the read");
  const read = texts(await client.read(stream, { until: "now" }));
  assert.deepEqual([read.includes("before the read"), read.includes(overtook.at(-1))], [true, false]);

  const events = client.watch({ stream }, { since: "0s" });
  const watched = [String((await events.next()).value.data)];
  const overtaker = overtook.at(-1);
  await other.append(stream, "end");
  await until(events, ({ data }) => (watched.push(String(data)), String(data) === "end"));
  await events.return();
  assert.ok(watched.includes(overtaker));
});

test("a resync whose async handler fails is not acknowledged", async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [{ stream }, group, stop, told] = [Connection.prototype, unique(), new AbortController(), []];
  await client.append(`${group}/s`, ["gap", "after"]);
  t.mock.method(Connection.prototype, "stream", async function* (...rest) {
    for await (const batch of stream.apply(this, rest)) {
      for (const event of batch.events ?? []) if (event.data.toString() === "gap") event.type = "RESYNC";
      yield batch;
    }
  });
  const onResync = async () => {
    await setTimeout(10);
    if (told.push("resync") === 1) throw new Error("the database is down");
  };
  await client.consume(group, `${group}/`, () => (told.push("event"), stop.abort()), { onResync, signal: stop.signal });
  assert.deepEqual(told.slice(0, 2), ["resync", "resync"]);
});

/** Has `answer` give the addresses of every name. Returns a client that knows the cluster by a name, and the look-ups. */
function named(t, answer, timeoutMs) {
  const [ip, port] = process.env.TIDELINE_ADDR.split(",")[0].split(":");
  const { mock } = t.mock.method(dns, "lookup", async (host) => {
    assert.equal(host, "nodes.test");
    return (await answer(ip, Number(port))).map((address) => ({ address, family: 4 }));
  });
  const caller = new Tideline({ addrs: `nodes.test:${port}`, timeoutMs });
  t.after(() => caller.close());
  return [caller, mock];
}

test("a look-up may take longer than any dial", async (t) => {
  const [patient] = named(t, (ip) => setTimeout(2000, [ip]), 60_000);
  const hasty = new Tideline({ addrs: "nodes.test:1", timeoutMs: 200 });
  t.after(() => hasty.close());
  await assert.rejects(hasty.get(unique()), /the look-up of nodes.test has had no answer/);
  assert.equal(await patient.get(unique()), undefined);
});

test("every address of a name is tried, and outlasts the name server", { timeout: 120_000 }, async (t) => {
  const { Cluster } = await import(new URL("cluster.js", import.meta.resolve("@harborline/tideline")));
  const current = t.mock.method(Cluster.prototype, "current").mock;
  const silent = [1, 2].map((i) => `127.199.${process.pid % 256}.${i}`);
  let lookUps = 0;
  const answer = (ip, port) => {
    if (lookUps++ > 0) throw new Error("it is down");
    for (const host of silent)
      createServer((socket) => socket.unref())
        .listen(port, host)
        .unref();
    return [...silent, ip];
  };
  const [caller] = named(t, answer, 60_000);
  // The last move follows a look-up that has failed.
  for (let failed = false; !failed;) {
    await caller.get(unique());
    failed = lookUps > 1;
    current.calls.at(-1).this.node?.close();
  }
  assert.equal(await caller.get(unique()), undefined);
});

test("a name is looked up again at a bounded rate until it leads to a node", { timeout: 120_000 }, async (t) => {
  const began = performance.now();
  let answer = () => Promise.reject(new Error("no such name"));
  const [caller, lookUps] = named(t, (ip) => answer(ip), 1000);
  const outcome = () => caller.get(unique()).then(() => "answered", String);
  while (!(await outcome()).includes("nodes.test has failed: no such name"));
  answer = () => ["127.199.0.9"];
  while (!(await outcome()).includes("ECONNREFUSED"));
  answer = (ip) => [ip];
  while ((await outcome()) !== "answered");
  assert.ok(lookUps.callCount() <= 1 + (performance.now() - began) / 1000);
});

test("a header may have any name", async () => {
  const [stream, headers] = [unique(), JSON.parse('{"__proto__": "a", "constructor": "b", "é": "\\ufeff"}')];
  await client.append(stream, "x", { headers });
  assert.deepEqual((await client.readLast(stream)).events[0].headers, headers);
});

test("streams are listed beyond one page, trimmed and deleted", async () => {
  const prefix = unique();
  const names = Array.from({ length: 1001 }, (_, i) => `${prefix}/${1000 + i}`);
  const [first] = await Promise.all(names.map((name) => client.append(name, "old")));
  const listed = [];
  for await (const { stream } of client.streams(prefix)) listed.push(stream);
  assert.deepEqual(listed, names);

  const { cursor } = await client.append(names[0], "new");
  await client.trimStream(names[0], first.cursor);
  assert.deepEqual(texts(await client.read(names[0], { until: "1h" })), []);
  const events = client.watch({ stream: names[0] }, { since: "oldest" });
  assert.equal((await until(events, (event) => event.type === "APPENDED")).data.toString(), "new");
  await client.deleteStream(names[0], { ifLast: cursor }).catch((error) => assert.equal(error.code, "UNKNOWN"));
  await until(events, (event) => event.type === "STREAM_DELETED");
});

test("a bad append fails alone", async () => {
  const stream = unique();
  await Promise.all([
    client.append(stream, "before"),
    assert.rejects(client.append("no spaces", "x"), refused("INVALID_ARGUMENT")),
    assert.rejects(client.append(stream, []), refused("INVALID_ARGUMENT")),
    assert.rejects(client.append(stream, Array(1 << 20).fill("")), refused("INVALID_ARGUMENT")),
    assert.rejects(client.append(stream, Buffer.alloc(2 << 20)), refused("INVALID_ARGUMENT")),
    assert.rejects(client.append(stream, Buffer.alloc(9 << 20)), refused("INVALID_ARGUMENT")),
    assert.rejects(client.append(stream, { order: 17 }), TypeError),
    client.append(stream, "after"),
  ]);
  assert.deepEqual(texts(await client.readLast(stream, 5)), ["before", "after"]);
});

test("many tiny events don't make a message that a node refuses", async () => {
  const stream = unique();
  await Promise.all(Array.from({ length: 40 }, (_, i) => client.append(stream, [...Array(999).fill(""), `${i}`])));
  assert.deepEqual(texts(await client.readLast(stream)), ["39"]);
});

test("a full buffer refuses at once, and close waits for the rest", async () => {
  const [small, stream] = [new Tideline({ maxPendingBytes: 1000 }), unique()];
  const first = small.append(stream, Buffer.alloc(1000));
  await assert.rejects(small.append(stream, "x"), refused("RESOURCE_EXHAUSTED"));
  await Promise.all([small.close(), first]);
  await assert.rejects(small.append(stream, "x"), refused("CANCELLED"));
  await assert.rejects(small.get(stream), refused("CANCELLED"));
});

test("calls that reach no node are refused, and say why", async (t) => {
  const silent = createServer((socket) => socket.unref().on("error", () => undefined)).listen(0, "127.0.0.1");
  await once(silent, "listening");
  const lost = new Tideline({ addrs: ` http://127.0.0.1:${silent.address().port}/,\n`, timeoutMs: 1000 });
  t.after(() => lost.close().then(() => silent.close()));
  const calls = [lost.append("s", "x"), lost.put("k", "x"), lost.watch({ stream: "s" }).next()];
  await Promise.all(calls.map((call) => assert.rejects(call, refused("DEADLINE_EXCEEDED"))));
  assert.throws(() => new Tideline({ addrs: "localhost" }), /use HOST:PORT/);
  assert.throws(() => new Tideline({ ca: "pki/ca.crt" }), /contents of a PEM file/);
});

test("leaving a node in the middle of a TLS handshake closes the socket", { timeout: 60_000 }, async (t) => {
  const frozen = createServer().listen(0, "127.0.0.1");
  await once(frozen, "listening");
  const lost = new Tideline({ addrs: `https://127.0.0.1:${frozen.address().port}` });
  t.after(() => lost.close().then(() => frozen.close()));
  await new Promise((resolve) =>
    frozen.on("connection", (socket) => socket.resume().on("error", resolve).on("close", resolve)),
  );
});

test("a list of instances follows the registry, and a replaced lease ends", async () => {
  const service = unique();
  const lists = client.watchInstances(service);
  assert.deepEqual((await lists.next()).value, []);
  const old = await client.register(service, "a", { ttlMs: 1000, lingerMs: 600_000 });
  const lease = await client.register(service, "a", { meta: { zone: "x" }, ttlMs: 600_000 });
  if (!old.signal.aborted) await once(old.signal, "abort");
  assert.equal(old.signal.reason.code, "ALREADY_EXISTS");
  await assert.rejects(client.register(service, "a", { ifAbsent: true }), ConflictError);
  await old.deregister();
  await update(lease, { draining: true });
  assert.deepEqual((await until(lists, (list) => list[0]?.draining))[0].meta, { zone: "x" });
  await lease.deregister();
  await until(lists, (list) => list.length === 0);
  // The iterator is left open, which must not keep the process running once the client is closed.
});

test("an update takes its arguments at the call, and is stored beside an operator's drain", async () => {
  const [service, changes] = [unique(), { draining: true }];
  const lease = await client.register(service, "a", { ttlMs: 600_000 });
  const drain = async (wanted) => {
    while ((await stored(service)).drained !== wanted) {
      await client.call("drainInstance", { service, instance: "a", undo: !wanted, force: true }).catch(unlessUnknown);
    }
  };
  await drain(true);
  const updating = lease.update(changes);
  changes.draining = false;
  await updating.catch((error) => (assert.equal(error.code, "UNKNOWN"), update(lease, { draining: true })));
  await drain(false);
  assert.equal((await stored(service)).draining, true);
});

/** Repeats a call whose answer is lost, which a slow machine alone can cause. */
function manage(method, request) {
  return client
    .call(method, request)
    .catch((e) => (e.code === "UNKNOWN" ? manage(method, request) : Promise.reject(e)));
}

const unlessRefused = (error) => assert.match(error.name, /RefusedError|ConflictError/);

test("a call that names nothing replaces what it finds", async () => {
  const [name, fence, stale] = [unique(), { lock: "l", token: 2n }, { lock: "l", token: 1n }];
  for (const text of ["old", "new"]) await manage("put", { key: name, value: Buffer.from(text), fence });
  assert.equal((await client.get(name)).value.toString(), "new");
  for (const condition of [{ revision: 1n }, { fence: stale }]) {
    await assert.rejects(manage("delete", { key: name, ...condition }), ConflictError);
  }
  await manage("removeFence", { cursorName: name, fence });
  await manage("delete", { key: name, fence: stale });
  assert.equal(await client.get(name), undefined);

  const old = await client.register(name, "a", { ttlMs: 600_000 });
  const request = { registration: { service: name, instance: "a", ttlMs: 600_000 }, idempotencyKey: "k" };
  const [first, repeat] = [await manage("register", request), await manage("register", request)];
  assert.ok(old.incarnation < first.incarnation && first.incarnation === repeat.incarnation);
  await manage("evictInstance", { service: name, instance: "a" }).catch(unlessRefused); // A repeat finds it gone.
  assert.equal(await stored(name), undefined);

  for (const rate of [10n ** 8n, 10n ** 9n]) await manage("setNamespace", { prefix: name, rate });
  const [early, late] = [await client.append(name, "x"), await client.append(name, "x")];
  for (const { cursor } of [early, late]) await manage("saveCursor", { name: `${name}/c`, cursor });
  await manage("saveCursor", { name: `${name}/c`, cursor: early.cursor }).catch(unlessRefused);
  assert.equal((await client.get(`${name}/c`)).value.toString(), late.cursor);
});

test("a group is made from now, and all its parked events are discarded", { timeout: 120_000 }, async () => {
  const [group, stop] = [unique(), new AbortController()];
  await client.append(`${group}/before`, "x");
  await assert.rejects(client.consume(group, group, assert.fail, { from: "now" }), refused("INVALID_ARGUMENT"));
  // A repeat finds it made.
  await manage("createGroup", { group, streams: group, parkAfter: 1, from: "now" }).catch(unlessRefused);
  const streams = [0, 1, 2].map((i) => `${group}/${i}`);
  await Promise.all(streams.map((stream) => client.append(stream, "bad")));
  const parked = async () => (await manage("parked", { group })).events.map(({ stream }) => stream).sort();
  const member = client.consume(group, group, () => assert.fail(), { signal: stop.signal });
  while (String(await parked()) !== String(streams)) await setTimeout(50);
  stop.abort();
  await member;
  await manage("discardParked", { group });
  assert.deepEqual(await parked(), []);
});

test("a renewal names the last update", async (t) => {
  const [{ Connection }, { RenewManyRequest }] = await Promise.all([
    inner("connection.js"),
    inner("generated/tideline.js"),
  ]);
  const lease = await client.register(unique(), "a", { ttlMs: 3000, lingerMs: 600_000 });
  await update(lease, { draining: true });
  const { mock } = t.mock.method(Connection.prototype, "unary");
  const namesIt = ({ arguments: [call] }) => {
    const renewals = call.path.endsWith("/RenewMany") ? RenewManyRequest.decode(call.body).leases : [];
    return renewals.some(({ incarnation, revision }) => incarnation === lease.incarnation && revision > incarnation);
  };
  const signal = AbortSignal.timeout(60_000);
  while (!mock.calls.some(namesIt)) await setTimeout(100, undefined, { signal });
  lease.abandon();
});

test("an update builds on what is stored, whether or not a conflict has room for that", async () => {
  for (const size of [1, 10_000]) {
    const service = unique();
    const lease = await client.register(service, "a", { meta: { a: "x".repeat(size) }, ttlMs: 600_000 });
    for (let old; !(old = await stored(service)).draining;) {
      await client.call("update", { registration: { ...old, endpoint: "new:1", draining: true } }).catch(unlessUnknown);
    }
    await update(lease, { meta: { b: "y" } });
    const { endpoint, draining, meta } = await stored(service);
    assert.deepEqual([endpoint, draining, meta], ["new:1", true, { b: "y" }]);
  }
});

test("the unheard are offered only beyond half of a service", () => {
  const names = (unheard) => {
    const service = [0n, 1n, 2n, 3n].map((i) => ({
      instance: `${i}`,
      unheard: i < unheard,
      markedAt: i,
      heardAmong: 4,
    }));
    return offered(service).map((one) => one.instance);
  };
  assert.deepEqual(names(2), ["2", "3"]);
  assert.deepEqual(names(3), ["3", "2", "1"]);
});

test("large lists come whole, and a watch ends with its signal", async () => {
  const [service, stop] = [unique(), new AbortController()];
  const options = { meta: { padding: "x".repeat(60_000) }, ttlMs: 600_000 };
  await Promise.all(Array.from({ length: 40 }, (_, i) => client.register(service, `${i}`, options)));
  await client.register(service, "0", options); // Its conflict has a large trailer.
  assert.equal((await client.discover(service)).instances.length, 40);
  const subset = { key: "me", size: 3 };
  const { instances } = await client.discover(service, { subset });
  assert.equal(instances.length, 3);
  assert.deepEqual(new Set((await client.watchInstances(service, { subset }).next()).value), new Set(instances));
  const events = client.watch({ service }, { signal: stop.signal });
  assert.equal((await events.next()).value.instances.length, 40);
  stop.abort();
  await assert.rejects(
    until(events, () => false),
    { name: "AbortError" },
  );
});

test("more watches than a connection takes hold up no call", async () => {
  const name = unique();
  const watches = Array.from({ length: 4200 }, () => client.watch({ stream: name }));
  for (let first = 0; first < watches.length; first += 200) {
    await Promise.all(watches.slice(first, first + 200).map((watch) => watch.next()));
  }
  assert.equal(await client.get(name), undefined);
  for (const watch of watches) await watch.return();
});

test("a value may be empty, and is fenced", async () => {
  const key = unique();
  await store(key, "");
  assert.deepEqual((await client.values(key))[0].value, Buffer.alloc(0));
  await store(key, "new", { fence: { lock: "l", token: 2n } });
  await assert.rejects(
    client.put(key, "old", { fence: { lock: "l", token: 1n } }),
    (error) => (error.cause ?? error) instanceof ConflictError,
  );
});

test("a contender that gives up leaves the queue", { timeout: 120_000 }, async () => {
  const [name, stop] = [unique(), new AbortController()];
  const lock = await client.lock(name, { value: "first", ttlMs: 600_000 });
  const second = client.lock(name, { signal: stop.signal, ttlMs: 600_000 });
  const queues = client.watchLock(name);
  await until(queues, (queue) => queue.length === 2);
  stop.abort();
  const aborted = performance.now();
  await assert.rejects(second, { name: "AbortError" });
  // On a slow machine, leaving goes on in the background.
  if (performance.now() - aborted > 400) await until(queues, (queue) => queue.length === 1);
  await queues.return();
  assert.deepEqual(await client.lockQueue(name), [{ token: lock.fence.token, value: "first" }]);
  await lock.unlock();
  assert.ok(lock.signal.aborted);
});

test("a lock is not held after its process has been blocked for a TTL", async () => {
  const lock = await client.lock(unique(), { ttlMs: 1000 });
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1100);
  assert.equal(lock.held, false);
  await setTimeout(100);
  assert.equal(lock.signal.reason.name, "LeaseLostError");
});

test("a write that has been sent is not called refused, whatever ends it", async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [{ unary }, stored] = [Connection.prototype, new EventEmitter()];
  t.mock.method(Connection.prototype, "unary", async function (call, timeoutMs, signal) {
    const answer = await unary.call(this, call, timeoutMs, signal);
    if (!call.path.endsWith("/Put")) return answer;
    const aborted = once(signal, "abort");
    stored.emit("put");
    await aborted;
    throw signal.reason;
  });
  const holders = {
    lock: async (own, name, work) => work((await own.lock(name, { ttlMs: 600_000 })).signal),
    lease: async (own, name, work) => work((await own.register(name, "a")).signal),
    async handler(own, name, work) {
      await own.append(`${name}/s`, "x");
      await own.consume(name, `${name}/`, (_, { signal }) => work(signal), { ttlMs: 600_000 });
    },
    async "another call's conflict"(own, name, work) {
      const stop = new AbortController();
      stored.once("put", () => stop.abort(new ConflictError("of another write", { revision: 1n })));
      await work(stop.signal);
    },
  };
  for (const [kind, hold] of Object.entries(holders)) {
    const [own, name] = [new Tideline({ timeoutMs: 60_000 }), unique()];
    let error;
    const working = hold(own, name, (signal) => own.put(name, "x", { signal }).catch((why) => (error = why)));
    await Promise.race([once(stored, "put"), working]);
    await own.close();
    await working;
    assert.equal(error.name, kind.includes("conflict") ? "UnknownOutcomeError" : "LeaseLostError");
  }
});

test("no write overtakes the start of a watch", { timeout: 120_000 }, async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [{ watch }, stream] = [Connection.prototype, unique()];
  let writing, overtaken;
  t.mock.method(Connection.prototype, "watch", async function* (request, signal) {
    if (request.stream === stream) overtaken ??= await Promise.race([writing.then(() => true), setTimeout(500, false)]);
    yield* watch.call(this, request, signal);
  });
  for (const [write, wanted] of [
    [() => client.call("append", { stream, events: [Buffer.from("keyed")], idempotencyKey: "key" }), "APPENDED keyed"],
    [() => client.setTimer(stream, "t", { afterMs: 0 }, "timer"), "APPENDED timer"],
    [() => client.deleteStream(stream), "STREAM_DELETED "],
  ]) {
    overtaken = undefined;
    const events = client.watch({ stream });
    writing = write().catch(unlessUnknown);
    await Promise.all([writing, events.next()]);
    assert.equal(overtaken, false);
    await until(events, ({ type, data }) => `${type} ${data}` === wanted);
    await events.return();
  }
});

test("no append is refused in place of a forbidden one whose time has run out", async () => {
  const [{ Producer }, { fromCode }, api] = await Promise.all(
    ["producer.js", "errors.js", "generated/tideline.js"].map(inner),
  );
  const producer = new Producer({ timeoutMs: 60_000, maxPendingBytes: 1 << 20 });
  const append = (stream) => producer.append(api.AppendRequest.create({ stream })).catch((error) => error.name);
  producer.attach(() => undefined);
  producer.receive(api.Outcomes.create({ mark: Buffer.from("mark") }));
  const forbidden = append("forbidden");
  await setImmediate();
  producer.expire(Infinity, () => fromCode(4, "no answer"));
  const allowed = append("allowed");
  await setImmediate();
  producer.detach(fromCode(7, "forbidden"));
  assert.equal(await forbidden, "UnknownOutcomeError");
  assert.equal(await Promise.race([allowed, setImmediate("pending")]), "pending");
});

test("a failing event is parked, and an interrupted one is not", async () => {
  const [group, seen] = [unique(), new Set()];
  await client.append(`${group}/s`, ["bad", "interrupted", "last"]);
  for (const last of ["interrupted", "last"]) {
    const stop = new AbortController();
    const handle = ({ data }, { signal }) => {
      if (data.toString() === "bad") throw new Error("no such customer");
      if (data.toString() === last) stop.abort();
      signal.throwIfAborted();
      seen.add(data.toString());
    };
    await client.consume(group, `${group}/`, handle, { parkAfter: 1, signal: stop.signal });
  }
  assert.deepEqual([...seen], ["interrupted"]);
  const { events } = await client.call("parked", { group });
  assert.deepEqual(
    events.map(({ error }) => error),
    ["Error: no such customer"],
  );
});

test("close returns once a member has left, so that the program may exit", async () => {
  const leaves = async () => {
    const [group, other, events] = [unique(), new Tideline({ timeoutMs: 60_000 }), new EventEmitter()];
    await other.append(`${group}/s`, "x");
    const member = other.consume(group, `${group}/`, () => events.emit("handled"), { ttlMs: 600_000 });
    await once(events, "handled");
    return await Promise.race([member.then(() => true), other.close().then(() => setImmediate(false))]);
  };
  // A leave has 2 s, which a slow machine may miss now and then.
  assert.ok((await leaves()) || (await leaves()) || (await leaves()));
});

test("a member that can't acknowledge says so, and backs off", { timeout: 120_000 }, async (t) => {
  const { Connection } = await import(new URL("connection.js", import.meta.resolve("@harborline/tideline")));
  const [group, stop, warned] = [unique(), new AbortController(), []];
  const astray = await client.call("acknowledge", { member: "at another node" }).catch((error) => error);
  t.mock.method(Connection.prototype, "unary", () => Promise.reject(astray));
  t.mock.method(process, "emitWarning", (text) => {
    if (text.includes("could not acknowledge") && warned.push(performance.now()) === 6) stop.abort();
  });
  await client.consume(group, `${group}/`, () => undefined, { signal: stop.signal });
  assert.ok(warned[5] - warned[0] > 1500);
});

/** Starts a member that ends with its test. */
function join(t, group, handler, options) {
  const stop = new AbortController();
  const member = client.consume(group, `${group}/`, handler, { ...options, signal: stop.signal });
  t.after(() => (stop.abort(), member));
  return member;
}

const block = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
const statusOf = async (group) => (await client.call("groups", { group })).groups[0];

/** Has `intercept` make each Acknowledge of a group's members. It gets the request, the real call and its timeout. */
async function interceptAcknowledge(t, group, intercept) {
  const [{ Connection }, { AcknowledgeRequest }] = await Promise.all(
    ["connection.js", "generated/tideline.js"].map(inner),
  );
  const { unary } = Connection.prototype;
  t.mock.method(Connection.prototype, "unary", function (call, timeoutMs, signal) {
    const send = () => unary.call(this, call, timeoutMs, signal);
    const request = call.path.endsWith("/Acknowledge") && AcknowledgeRequest.decode(call.body);
    return request && request.member.startsWith(group) ? intercept(request, send, timeoutMs) : send();
  });
}

test("a RetryAfter is found in an aggregate or a cause", { timeout: 120_000 }, async (t) => {
  const [group, delays] = [unique(), new Set()];
  await interceptAcknowledge(t, group, ({ failures }, send) => {
    for (const { interrupted, retryAfterMs } of failures) if (!interrupted) delays.add(retryAfterMs);
    return send();
  });
  const errors = {
    aggregate: new AggregateError([new RetryAfter(1), new RetryAfter(1_000_000)]),
    cause: new Error("busy", { cause: new RetryAfter(2_000_000) }),
  };
  for (const kind in errors) await client.append(`${group}/${kind}`, kind);
  join(t, group, ({ data }) => Promise.reject(errors[data]));
  while (delays.size < 2 && !delays.has(0)) await setTimeout(20);
  assert.deepEqual([...delays].sort(), [1_000_000, 2_000_000]);
});

test("a finished task is reported before the rest of its batch", { timeout: 60_000 }, async (t) => {
  const [group, events] = [unique(), new EventEmitter()];
  await client.append(`${group}/s`, ["finished", "running", "waiting"]);
  join(t, group, ({ data }, { signal }) => {
    events.emit("begun");
    return setTimeout(data.toString() === "finished" ? 110 : 600_000, undefined, { signal });
  });
  await once(events, "begun");
  while ((await statusOf(group)).lag.events !== 2n) await setTimeout(50, undefined, { signal: t.signal });
});

test("a member leaves through another call if its node is silent", async (t) => {
  const [prefix, { fromCode }] = [unique(), await inner("errors.js")];
  let isSilent;
  await interceptAcknowledge(t, prefix, async ({ leave }, send, timeoutMs) => {
    if (!leave || !isSilent) return await send();
    isSilent = false;
    throw await setTimeout(timeoutMs, fromCode(4, "no answer"));
  });
  const leaves = async (group) => {
    const [own, events] = [new Tideline({ timeoutMs: 60_000 }), new EventEmitter()];
    isSilent = true;
    await own.append(`${group}/s`, "x");
    void own.consume(group, `${group}/`, () => events.emit("handled"), { ttlMs: 600_000 });
    await once(events, "handled");
    await own.close();
    return (await statusOf(group)).members.length === 0;
  };
  // A slow machine may miss a leave now and then.
  assert.ok((await leaves(`${prefix}/a`)) || (await leaves(`${prefix}/b`)) || (await leaves(`${prefix}/c`)));
});

test("handlers that block do not add up in one turn", { timeout: 120_000 }, async (t) => {
  const [group, streams, begunIn] = [unique(), 16, []];
  await Promise.all(Array.from({ length: streams }, (_, i) => client.append(`${group}/${i}`, ["a", "b", "c"])));
  let turns = 0;
  join(t, group, () => (begunIn.push(turns), block(20)));
  for (; begunIn.length < 3 * streams; turns++) await setImmediate();
  // One may begin as its batch arrives, and one that has waited in line.
  assert.ok(
    begunIn.every((turn, i) => turn !== begunIn[i + 2]),
    String(begunIn),
  );
});

test("a thread keeps the lease of a member whose loop is slow", { timeout: 120_000 }, async (t) => {
  const [group, events, { Validity }] = [unique(), new EventEmitter(), await inner("keeper.js")];
  let signal, validity;
  const { extend } = Validity.prototype;
  t.mock.method(Validity.prototype, "extend", function (until) {
    extend.call((validity = this), until);
  });
  await interceptAcknowledge(t, group, async ({ drain }, send) => {
    if (signal && !drain) await once(events, "extended");
    return await send();
  });
  await client.append(`${group}/s`, "x");
  join(t, group, (_, delivery) => events.emit("begun", (signal = delivery.signal)), { ttlMs: 60_000 });
  await once(events, "begun");
  const began = performance.now();
  for (let i = 0; i < 3; i++) await setImmediate(block(1100));
  while (!signal.aborted && performance.now() + validity.remainingMs < began + 61_000) await setTimeout(50);
  events.emit("extended");
  assert.equal(signal.aborted, false);
  signal = undefined;
});

test("a member takes no more batches than a node would resume it with", { timeout: 120_000 }, async (t) => {
  const [group, handled, { fromCode }] = [unique(), new Set(), await inner("errors.js")];
  let toLose = 4;
  await interceptAcknowledge(t, group, async ({ ids }, send) => {
    const answer = await send();
    if (ids.length === 0 || toLose-- <= 0) return answer;
    throw await setTimeout(200, fromCode(14, "the answer is lost"));
  });
  await Promise.all(Array.from({ length: 8 }, (_, i) => client.append(`${group}/${i}`, "x")));
  const member = join(t, group, ({ stream }) => handled.add(stream), { concurrency: 1, ttlMs: 600_000 });
  while (handled.size < 8) await Promise.race([member, setTimeout(50)]);
});

test("a resume has each stream's last progress, and the failure after it", async () => {
  const receipts = new (await inner("receipts.js")).Receipts(32);
  const resumeAfter = (id, handled, outcome) => {
    receipts.take({ id, receipt: Buffer.from(String(id)), events: [{ stream: "s" }] });
    receipts.finish({ id, handled, error: "", ...outcome });
    receipts.acknowledged(receipts.toAcknowledge());
    return receipts.toResume().acknowledged.map(({ receipt, failure }) => `${receipt}:${failure?.retryAfterMs ?? ""}`);
  };
  assert.deepEqual(resumeAfter(1n, 1, { interrupted: true }), ["1:"]);
  assert.deepEqual(resumeAfter(2n, 0, { retryAfterMs: 5 }), ["1:", "2:5"]);
  assert.deepEqual(resumeAfter(3n, 0, { retryAfterMs: 6 }), ["1:", "3:6"]);
  assert.deepEqual(resumeAfter(4n, 0, { interrupted: true }), ["1:", "3:6"]);
  assert.deepEqual(resumeAfter(5n, 1, { interrupted: true }), ["5:"]);
});

test("silent watches share their connections, and give them up", { timeout: 120_000 }, async (t) => {
  const [name, tried, connections, { Connection }] = [unique(), new Set(), new Set(), await inner("connection.js")];
  const { watch } = Connection.prototype;
  t.mock.method(Connection.prototype, "watch", async function* (request, signal) {
    if (!request.stream?.startsWith(name)) return yield* watch.call(this, request, signal);
    connections.add(this);
    if (tried.has(request.stream)) yield [{ type: "PROGRESS" }];
    tried.add(request.stream);
    await once(signal, "abort");
    throw signal.reason;
  });
  const watches = Array.from({ length: 60 }, (_, i) => client.watch({ stream: `${name}/${i}` }, { since: "oldest" }));
  await Promise.all(watches.map((events) => events.next()));
  await Promise.all(watches.map((events) => events.return()));
  assert.ok(connections.size < 10, `${connections.size} connections`);
  while ([...connections].filter(({ isOpen }) => isOpen).length > 1) await setTimeout(50);
});

test("a timer is set, replaced, listed and cancelled, and fires with its headers", async () => {
  const [stream, far] = [unique(), new Date("2999-01-01T00:00:00Z")];
  const pending = async (source) => {
    const found = [];
    for await (const { id, atMs, data } of client.timers(source)) found.push([id, Number(atMs), data.toString()]);
    return found;
  };
  const set = (...args) => client.setTimer(stream, ...args);
  await set("b", { at: far });
  await set("a", { afterMs: 3_600_000 }, "replaced");
  await set("a", { at: far }, "två", { ifLast: "" });
  const both = [
    ["a", far.getTime(), "två"],
    ["b", far.getTime(), ""],
  ];
  assert.deepEqual([await pending(stream), await pending({ prefix: stream.slice(0, -1) })], [both, both]);
  assert.deepEqual([await client.cancelTimer(stream, "b"), await client.cancelTimer(stream, "b")], [true, false]);

  await set("a", { afterMs: 0.5 }, "now", { headers: { trace: "7" } });
  const event = await until(client.watch({ stream }, { since: "oldest" }), ({ type }) => type === "APPENDED");
  assert.deepEqual([event.data.toString(), event.headers], ["now", { timer: "a", trace: "7" }]);
  await assert.rejects(set("a", { afterMs: 0 }, "again", { ifLast: "" }), ConflictError);
  await set("c", { at: far }, "", { ifLast: event.cursor, fence: { lock: "l", token: 2n } });
  await assert.rejects(client.cancelTimer(stream, "c", { fence: { lock: "l", token: 1n } }), ConflictError);
  const seconds = new Date(Date.now() / 1000);
  for (const when of [1000, far, {}, { at: far, afterMs: 1 }, { at: 1 }, { at: seconds }, { afterMs: "5" }]) {
    await assert.rejects(set("wrong", when), refused("INVALID_ARGUMENT"));
  }
});
