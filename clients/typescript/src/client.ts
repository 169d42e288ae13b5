import { call } from "./calls.js";
import { type CallOptions, Cluster } from "./cluster.js";
import { type ClientOptions, configure } from "./config.js";
import type { Request, Response } from "./connection.js";
import { ConflictError } from "./errors.js";
import { AppendRequest } from "./generated/tideline.js";
import type * as api from "./generated/tideline.js";
import { consume, type ConsumeOptions, type Handler } from "./group.js";
import { type Lease, register, type RegisterOptions } from "./lease.js";
import { acquire, type Lock, type LockOptions, watchLock } from "./lock.js";
import { cancelTimer, listTimers, setTimer } from "./timers.js";
import type { CancelTimerOptions, ListTimersOptions, SetTimerOptions, TimerTime } from "./timers.js";
import { traced, type Tracing, withTrace } from "./tracing.js";
import { get, type PutOptions, store } from "./values.js";
import { now, pause } from "./waiting.js";
import { offered, watch, type WatchedList, watchRegistrations } from "./watch.js";

/** A string is stored as UTF-8. */
export type Payload = string | Uint8Array;

export interface AppendOptions {
  /** Stored with each of the events. */
  headers?: Record<string, string>;
  /** Throw ConflictError unless this is the cursor of the stream's last event, or is "" and the stream has none. */
  ifLast?: string;
  /** Throw ConflictError once a later holder of the lock has written the stream. */
  fence?: api.FencingToken;
}

export interface LookUpOptions extends CallOptions {
  /** Lets any replica answer that is at most this stale. The default of 0 is linearizable. */
  maxStalenessMs?: number;
}

export interface ReadOptions extends LookUpOptions {
  /** A cursor. The default is to start at the oldest retained event. */
  after?: string;
  limit?: number;
  /** Without a cursor, start at this time. It is in RFC 3339, or a duration ago such as "2h". */
  since?: string;
  /** End before this time. Give it with every page. */
  until?: string;
}

export interface DiscoverOptions extends LookUpOptions {
  /** Only instances that have all of these. */
  meta?: Record<string, string>;
  includeUnheard?: boolean;
  /** At most so many instances, and the same ones for the same key. */
  subset?: api.Subset;
}

/** One stream or service, or all the `streams`, services (`prefix`) or `values` whose names start with a prefix. */
export type WatchSource =
  { stream: string } | { streams: string } | { service: string } | { prefix: string } | { values: string };

export interface WatchOptions extends CallOptions {
  /**
   * A cursor. Without one, the watch misses nothing that anyone writes after its first event, a PROGRESS or SNAPSHOT
   * that comes at once. Nor does it miss what this client writes to the streams after this call.
   */
  after?: string;
  /**
   * For streams, without a cursor: start at "oldest", or at a time as in `read`.
   * "now" is refused, since `watch` returns before a node can fix that moment.
   */
  since?: string;
}

/** The calls with one request and one answer. */
type Unary = { [M in keyof Methods]: Methods[M]["responseStream"] extends false ? M : never }[keyof Methods];
type Methods = api.TidelineDefinition["methods"];

function bytes(payload: Payload): Buffer {
  if (typeof payload !== "string" && !(payload instanceof Uint8Array)) {
    throw new TypeError("a payload must be a string or a Uint8Array");
  }
  return Buffer.from(payload);
}

/**
 * A client of a Tideline cluster. One is enough for a process, which it keeps running until it is closed.
 *
 * It connects in the background, leaves a node that falls silent, and repeats calls where that is safe.
 * A call that fails throws RefusedError if it has had no effect, and otherwise UnknownOutcomeError.
 */
export class Tideline implements AsyncDisposable {
  readonly #cluster: Cluster;
  readonly #tracing: Tracing;

  constructor(options: ClientOptions = {}) {
    this.#cluster = new Cluster(configure(options));
    this.#tracing = options.tracing ?? {};
  }

  /**
   * Adds one event or several to a stream, all or none, and resolves once they are on two disks.
   * They are stored at most once. Appends to one stream that succeed are stored in the order of the calls,
   * so there is no need to await each before the next.
   */
  async append(stream: string, events: Payload | Payload[], options?: AppendOptions): Promise<api.WriteResponse> {
    this.#cluster.closed.throwIfAborted();
    this.#cluster.calls++;
    const payloads = Array.isArray(events) ? events.map(bytes) : [bytes(events)];
    const request = { ...withTrace(this.#tracing, options ?? {}), stream, events: payloads };
    return await this.#cluster.producer.append(AppendRequest.create(request));
  }

  /** Returns one page of a stream, oldest first. While it has `more`, go on from its `cursor`. */
  read(stream: string, { signal, ...options }: ReadOptions = {}): Promise<api.ReadResponse> {
    return this.#cluster.read({ ...options, stream }, { signal });
  }

  /** Returns a stream's newest events, oldest first. */
  readLast(stream: string, count = 1, { signal, ...options }: LookUpOptions = {}): Promise<api.ReadResponse> {
    return this.#cluster.call("readLast", { ...options, stream, count }, { signal });
  }

  /** Yields the streams under a prefix that have a retained event, in order of name. */
  async *streams(prefix: string, options: CallOptions = {}): AsyncGenerator<api.StreamInfo, void> {
    let after = "";
    do {
      const page = await this.#cluster.call("listStreams", { prefix, after }, options);
      yield* page.streams;
      after = page.next;
    } while (after);
  }

  /** Removes a stream's events up to a cursor. It takes the admin right over the stream. */
  async trimStream(stream: string, before: string, options: CallOptions = {}): Promise<void> {
    await this.#cluster.call("trimStream", { stream, before }, { ...options, inDoubt: "repeat" });
  }

  /** Removes all of a stream's events. A call that fails deletes none that is appended after it has ended. */
  async deleteStream(stream: string, { ifLast, signal }: CallOptions & { ifLast?: string } = {}): Promise<void> {
    const policy = { signal, deadline: this.#cluster.deadline(), inDoubt: ifLast ? "repeat" : "fail" } as const;
    for (let seen = ifLast === undefined ? 0n : undefined; ;) {
      try {
        await this.#cluster.call("deleteStream", { stream, ifLast, seen }, policy);
        return;
      } catch (error) {
        if (ifLast !== undefined || !(error instanceof ConflictError && error.found)) throw error;
        seen = error.found.seen;
      }
    }
  }

  /**
   * Has the cluster append `data` to a stream when a time has come: once, and never early. The event has the header
   * `timer`, with the id. A pending timer of that stream and id is replaced. A call that fails undoes no later one.
   */
  async setTimer(
    stream: string,
    id: string,
    when: TimerTime,
    data: Payload = "",
    options: SetTimerOptions = {},
  ): Promise<void> {
    await setTimer(this.#cluster, { stream, id, data: bytes(data) }, when, withTrace(this.#tracing, options));
  }

  /** Ends a pending timer, which then never fires. It is false if there is none, as when that has fired already. */
  cancelTimer(stream: string, id: string, options: CancelTimerOptions = {}): Promise<boolean> {
    return cancelTimer(this.#cluster, stream, id, options);
  }

  /** Yields the pending timers of a stream, or of all under a prefix, in order of stream and id. */
  timers(source: string | { prefix: string }, options: ListTimersOptions = {}): AsyncGenerator<api.Timer, void> {
    return listTimers(this.#cluster, source, options);
  }

  /**
   * Yields what is committed after a cursor: in order within each stream, service or key, once each, and with no
   * gap but after a RESYNC. Once it has begun it outlasts any outage. A PROGRESS comes every 2 s, with a newer cursor.
   * It throws DATA_LOSS if it reaches lost records, until that loss is accepted.
   */
  watch(source: WatchSource, { after, since, signal }: WatchOptions = {}): AsyncGenerator<api.Event, never> {
    return watch(this.#cluster, { ...source, after, since }, signal);
  }

  /** Registers an instance, in place of any of that name, and renews it until the lease ends. */
  register(service: string, instance: string, options: RegisterOptions = {}): Promise<Lease> {
    return register(this.#cluster, service, instance, options);
  }

  /** Lists the live instances of a service, or of all whose names start with a prefix. */
  async discover(
    source: string | { prefix: string },
    { signal, ...options }: DiscoverOptions = {},
  ): Promise<api.DiscoverResponse> {
    const request = { ...options, ...(typeof source === "string" ? { service: source } : source) };
    const pages = await this.#cluster.gather("discoverPages", request, { signal });
    return { ...pages[pages.length - 1], instances: pages.flatMap((page) => page.instances) };
  }

  /** Yields the list that `discover` would return, now and after each change. */
  watchInstances(
    service: string,
    { subset, signal }: Pick<DiscoverOptions, "subset" | "signal"> = {},
  ): AsyncGenerator<WatchedList<api.Registration>, void> {
    return watchRegistrations(this.#cluster, { service, subset }, (all) => (subset ? all : offered(all)), signal);
  }

  /** Waits for its turn at a lock, through any outage. To elect a leader, have every candidate call it. */
  lock(name: string, options: LockOptions = {}): Promise<Lock> {
    return acquire(this.#cluster, name, options);
  }

  /** Returns a lock's holder, and then those who wait. It is linearizable. */
  async lockQueue(name: string, options: CallOptions = {}): Promise<api.LockQueue_Holder[]> {
    return (await this.#cluster.call("getLock", { lock: name }, options)).queue;
  }

  /** Yields `lockQueue` now and after each change. In an outage, the last list's `stalenessMs` grows. */
  watchLock(name: string, { signal }: CallOptions = {}): AsyncGenerator<WatchedList<api.LockQueue_Holder>, void> {
    return watchLock(this.#cluster, name, signal);
  }

  /** Returns a key's value and revision, if it has one. It is linearizable. A saved cursor is a value too. */
  get(key: string, options: CallOptions = {}): Promise<api.Value | undefined> {
    return get(this.#cluster, key, options);
  }

  /** Gives a key a value of up to 64 KiB, and returns its revision. */
  async put(key: string, value: Payload, options: PutOptions = {}): Promise<bigint> {
    return await store(this.#cluster, key, bytes(value), options);
  }

  /** Removes a key's value, if it has one. */
  async delete(key: string, options: PutOptions = {}): Promise<void> {
    await store(this.#cluster, key, undefined, options);
  }

  /**
   * Returns the values whose keys start with a prefix, in order of key.
   * After a loss that is yet to be confirmed it throws DATA_LOSS, unless `includeUnsure` asks for what is left.
   */
  async values(prefix: string, options: CallOptions & { includeUnsure?: boolean } = {}): Promise<api.Value[]> {
    const request = { prefix, includeUnsure: options.includeUnsure ?? false };
    return (await this.#cluster.call("listValues", request, options)).values;
  }

  /**
   * Is a member of a consumer group until `signal` aborts or the client is closed, through any outage. It creates
   * the group if need be, for all streams whose names start with the prefix `streams`.
   *
   * `handler` gets each stream's events one at a time, in order, and at least once. To return acknowledges
   * the event. If it throws, the event is tried again after a growing pause, or as a `RetryAfter` says. Only its own
   * stream waits. A node's failure or restart interrupts no handler. An event's type is APPENDED or STREAM_DELETED.
   */
  async consume(group: string, streams: string, handler: Handler, options: ConsumeOptions = {}): Promise<void> {
    await consume(this.#cluster, group, streams, traced(this.#tracing, handler), options);
  }

  /**
   * Makes any call of `api/tideline.proto` that has one answer, such as those that manage groups and fences.
   * Only reads are repeated. A write whose answer is lost throws UnknownOutcomeError.
   * A write that has no condition replaces or deletes what it finds, and never what is written after it has ended.
   * But `saveCursor` then only moves a cursor forwards, and may do so late.
   */
  call<M extends Unary>(method: M, request: Request<M>, options: CallOptions = {}): Promise<Response<M>> {
    return call(this.#cluster, method, request as Record<string, unknown>, options) as Promise<Response<M>>;
  }

  /** Waits for the outcomes of appends, has members leave, and ends all else. Leases and locks expire after their TTL. */
  async close(): Promise<void> {
    const deadline = this.#cluster.deadline();
    while (!this.#cluster.producer.idle && now() < deadline) await pause(5);
    await this.#cluster.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}
