import { setMaxListeners } from "node:events";
import { setImmediate } from "node:timers/promises";
import { inspect } from "node:util";

import type { Cluster } from "./cluster.js";
import { type Call, Connection, prepare } from "./connection.js";
import { hasCode, LeaseLostError, TidelineError } from "./errors.js";
import type { AcknowledgeRequest_Failure as Failure, Batch, Event } from "./generated/tideline.js";
import { DEFAULT_TTL } from "./lease.js";
import { uint32 } from "./numbers.js";
import { Condition, now, onAbort, pause, RETRY_PAUSE } from "./waiting.js";
import { mayResume } from "./watch.js";

/** How long a node has to take a new member in, and to let one go. */
const JOIN_TIMEOUT = 10_000;
const LEAVE_TIMEOUT = 2000;
/** A member that can't acknowledge waits twice as long each time before it joins again, until one has lasted for STEADY. */
const FIRST_BACKOFF = 100;
const LONGEST_BACKOFF = 10_000;
const STEADY = 10_000;

export interface ConsumeOptions {
  /**
   * Where a new group starts: "oldest", which is the default, a time in RFC 3339, or a duration ago like "2h".
   * For "now", first make the group with `call("createGroup", ...)`, which returns once that moment is fixed.
   */
  from?: string;
  /** For a new group: an event that has failed so often is set aside. By default it is retried for ever. */
  parkAfter?: number;
  /** How long this member's streams wait for it if it dies. The default is 10 s. */
  ttlMs?: number;
  /** How many streams are handled side by side. The default is 32, and the limit 1,000. */
  concurrency?: number;
  /**
   * Hears that retention may have removed events before the group got to them. The default is a process warning.
   * Like the handler, it is awaited, and is tried again if it throws.
   */
  onResync?: (event: Event) => unknown;
  /** Ends the member. `consume` waits for its handlers, passes its streams on, and returns. */
  signal?: AbortSignal;
}

export interface Delivery {
  /** Aborts when the member ends or its lease is at risk. Another member may then be given the event. */
  signal: AbortSignal;
  /** How often this event has failed. */
  failures: number;
  /** It was parked, and comes again on request, out of its stream's order. */
  wasParked: boolean;
}

export type Handler = (event: Event, delivery: Delivery) => unknown;

export async function consume(
  cluster: Cluster,
  group: string,
  streams: string,
  handler: Handler,
  options: ConsumeOptions,
): Promise<void> {
  const { from, parkAfter, ttlMs, concurrency, signal } = options;
  const request = { group, streams, from, parkAfter, ttlMs, maxBatches: uint32("concurrency", concurrency ?? 0) };
  prepare("consume", request); // A bad argument fails at once, even in an outage.
  const asked = now();
  try {
    for (let joined = false, generation = 0n, backoff = FIRST_BACKOFF; ;) {
      const { addr } = await cluster.current(Infinity, signal);
      // A member that moves leaves its streams waiting for a TTL. So it has a connection of its own, and stays while its lease does.
      const member = new Member(new Connection(addr, cluster.config), handler, options);
      const began = now();
      const running = member.run(cluster, prepare("consume", { ...request, generation, ...cluster.date(asked) }));
      cluster.farewell(running);
      const why = await running;
      joined ||= member.joined;
      // The next member must not make the group anew.
      if (member.joined) generation = member.generation;
      if (!mayResume(why, joined) && !(member.joined && hasCode(why, "NOT_FOUND"))) throw why;
      if (now() - began >= STEADY) backoff = FIRST_BACKOFF;
      if (member.joined && (hasCode(why, "NOT_FOUND") || why instanceof LeaseLostError)) {
        const warning = `a member of ${group} could not acknowledge, and will join again: ${String(why)}`;
        process.emitWarning(warning, "TidelineWarning");
        await pause(backoff, signal, cluster.closed);
        backoff = Math.min(2 * backoff, LONGEST_BACKOFF);
      } else {
        await pause(RETRY_PAUSE, signal, cluster.closed);
      }
    }
  } catch (error) {
    if (!signal?.aborted && !cluster.closing.aborted) throw error;
  }
}

/** One call of Consume. */
class Member {
  generation = 0n;
  /** Aborts when no more work may begin. */
  readonly #work = new AbortController();
  readonly #changed = new Condition();
  #name = "";
  #validUntil = 0;
  #expiry?: NodeJS.Timeout;
  #running = 0;
  /** What the next Acknowledge has to say. */
  readonly #handled: bigint[] = [];
  readonly #unfinished: Failure[] = [];

  constructor(
    private readonly connection: Connection,
    private readonly handler: Handler,
    private readonly options: ConsumeOptions,
  ) {
    setMaxListeners(0, this.#work.signal);
  }

  get joined(): boolean {
    return this.#name !== "";
  }

  /** Returns why the member has ended, once no handler runs. */
  async run(cluster: Cluster, call: Call<Batch>): Promise<unknown> {
    const unhook = onAbort([this.options.signal, cluster.closing], this.#end);
    this.#expireIn(JOIN_TIMEOUT);
    this.#receive(call).catch(this.#end);
    while (!this.joined && !this.#work.signal.aborted) {
      await this.#changed.wait(1000);
      if (!this.joined && cluster.addr !== this.connection.addr) {
        this.#end(new TidelineError("UNAVAILABLE", "the client has left the node that was to take the member in"));
      }
    }

    // This goes on while handlers finish, or their streams could pass to another member under them.
    const interval = Math.min((this.options.ttlMs || DEFAULT_TTL) / 4, 2000);
    while (!this.#isOver()) {
      try {
        await this.#acknowledge(false, 2 * interval);
        if (this.#handled.length + this.#unfinished.length === 0 && !this.#isOver()) await this.#changed.wait(interval);
      } catch (error) {
        if (!mayResume(error, true)) this.#end(error);
        await pause(RETRY_PAUSE);
      }
    }
    if (this.joined) await this.#acknowledge(true, LEAVE_TIMEOUT).catch(() => undefined); // Or else the lease expires.
    unhook();
    clearTimeout(this.#expiry);
    this.connection.close();
    return this.#work.signal.reason;
  }

  #isOver(): boolean {
    return this.#work.signal.aborted && this.#running === 0;
  }

  readonly #end = (why: unknown) => {
    this.#work.abort(why);
    this.#changed.notify();
  };

  readonly #expire = () => this.#end(new LeaseLostError("DEADLINE_EXCEEDED", "the member's lease is at risk"));

  #expireIn(ms: number): void {
    clearTimeout(this.#expiry);
    this.#expiry = setTimeout(this.#expire, ms);
  }

  /** It reads the clock, since the timer is late if the event loop has been blocked. */
  #mayWork(): boolean {
    if (now() >= this.#validUntil) this.#expire();
    return !this.#work.signal.aborted;
  }

  async #acknowledge(leave: boolean, timeoutMs: number): Promise<void> {
    const [sent, ids, failures] = [now(), [...this.#handled], [...this.#unfinished]];
    const call = prepare("acknowledge", { member: this.#name, ids, failures, leave });
    const { validMs } = await this.connection.unary(call, timeoutMs);
    this.#handled.splice(0, ids.length);
    this.#unfinished.splice(0, failures.length);
    this.#validUntil = Math.max(this.#validUntil, sent + validMs);
    this.#expireIn(Math.max(this.#validUntil - now(), 0));
    this.#changed.notify();
  }

  async #receive(call: Call<Batch>): Promise<void> {
    for await (const batch of this.connection.stream(call, Infinity)) {
      if (!this.joined) {
        this.#name = batch.member;
        this.generation = batch.generation;
        this.#changed.notify();
        while (this.#validUntil === 0) await this.#changed.wait(Infinity, this.#work.signal);
      }
      if (batch.events.length > 0 && this.#mayWork()) void this.#handle(batch);
    }
  }

  async #handle({ id, events, failures, wasParked }: Batch): Promise<void> {
    const { signal } = this.#work;
    this.#running++;
    let handled = 0;
    try {
      for (const event of events) {
        if (!this.#mayWork()) signal.throwIfAborted();
        if (event.type === "RESYNC") await (this.options.onResync ?? warn)(event);
        else await this.handler(event, { signal, wasParked, failures: handled === 0 ? failures : 0 });
        handled++;
        await setImmediate(); // A handler that never waits must not keep the acknowledgements from going out.
      }
      this.#handled.push(id);
    } catch (error) {
      const interrupted = !this.#mayWork(); // That is no fault of the event's.
      const text = error instanceof Error ? String(error) : inspect(error);
      if (!interrupted) process.emitWarning(`an event of ${events[0].stream} has failed: ${text}`, "TidelineWarning");
      this.#unfinished.push({ id, handled, error: text.slice(0, 1000), interrupted });
    }
    this.#running--;
    this.#changed.notify();
  }
}

function warn({ shard }: Event): void {
  process.emitWarning(`events of shard ${shard} may have been gone before the group got to them`, "TidelineWarning");
}
