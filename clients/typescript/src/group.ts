import { setMaxListeners } from "node:events";
import { setImmediate } from "node:timers/promises";
import { inspect } from "node:util";

import { type Cluster, LONGEST_LEAVE } from "./cluster.js";
import { Connection, prepare, type Request } from "./connection.js";
import { asLoss, hasCode, LeaseLostError, RetryAfter, retryAfterMs, TidelineError } from "./errors.js";
import type { Batch, ConsumeRequest_Resume as Resume, Event } from "./generated/tideline.js";
import { Validity } from "./keeper.js";
import { DEFAULT_TTL } from "./lease.js";
import { uint32, uint64 } from "./numbers.js";
import { Receipts } from "./receipts.js";
import { Renewal } from "./renewals.js";
import { Condition, now, onAbort, pause, RETRY_PAUSE } from "./waiting.js";
import { mayResume } from "./watch.js";

/** How long a node has to take a new member in. */
const JOIN_TIMEOUT = 10_000;
/** A batch that has been worked on for so long is given back after its present event, since only that reports its progress. */
const LONGEST_UNREPORTED = 100;
/** The least time that a node has to answer a member which could go on at another. */
const LEAST_PATIENCE = 250;
/** A member that can't acknowledge waits twice as long each time before it joins again, until one has lasted for STEADY. */
const FIRST_BACKOFF = 100;
const LONGEST_BACKOFF = 10_000;
const STEADY = 10_000;
/** Node.js fires a longer timer at once. */
const LONGEST_TIMER = 2 ** 31 - 1;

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
  /** No more events are begun while those in hand have about so many bytes. The default is 256 MiB. */
  maxBytes?: number;
  /** How long running handlers may go on once `signal` has aborted. By default theirs aborts at once. */
  drainMs?: number;
  /**
   * Hears that retention may have removed events before the group got to them. The default is a process warning.
   * Like the handler, it is awaited, and is tried again if it throws.
   */
  onResync?: (event: Event) => unknown;
  /** Ends the member. `consume` passes on the streams that it is not handling, waits for its handlers, and returns. */
  signal?: AbortSignal;
}

export interface Delivery {
  /**
   * Aborts when the handler must stop. If the reason is a `LeaseLostError`, another member may be given the event.
   * Otherwise the member has been stopped, and `drainMs` is over.
   */
  signal: AbortSignal;
  /** Aborts when the member has been stopped, and takes no more events. The handler may still finish, unless `signal` has aborted too. */
  draining: AbortSignal;
  /** How often this event has failed. */
  failures: number;
  /** One more than that. */
  attempt: number;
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
  const maxBatches = uint32("concurrency", concurrency ?? 0);
  const maxBytes = uint64("maxBytes", options.maxBytes ?? 0);
  const request = { group, streams, from, parkAfter, ttlMs, maxBatches, maxBytes };
  uint32("drainMs", options.drainMs ?? 0);
  prepare("consume", request); // A bad argument fails at once, even in an outage.
  const asked = now();
  try {
    for (let joined = false, generation = 0n, backoff = FIRST_BACKOFF; ;) {
      const member = new Member(cluster, await cluster.current(Infinity, signal), handler, options);
      cluster.standby.start();
      const began = now();
      const running = member.run({ ...request, generation, ...cluster.date(asked) });
      cluster.awaitLeave(running);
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

/** One registration in a group. It lasts through any number of calls of Consume, at any nodes. */
class Member {
  generation = 0n;
  /** Aborts when no more work may begin. */
  readonly #taking = new AbortController();
  /** Aborts if that is because its caller has stopped it. */
  readonly #draining = new AbortController();
  /** Aborts when the work that has begun must stop too. */
  readonly #work = new AbortController();
  readonly #changed = new Condition();
  readonly #receipts: Receipts;
  readonly #ttl: number;
  /** The call's own connection, which the member keeps when the client leaves a node. It is unset between calls. */
  #connection?: Connection;
  #name = "";
  /** What the call's node calls itself, once it has answered. */
  #nodeName = "";
  /** Set once a node has said that another can take the member over. */
  #portable = false;
  #term = 0n;
  #resumedAt = -Infinity;
  #resumePause = RETRY_PAUSE;
  /** Set once no node has the member, or can be given it. */
  #lost = false;
  readonly #validity = new Validity();
  /** Set once an Acknowledge of this event loop's has been answered. */
  #hasAcknowledged = false;
  /** What the thread that helps a slow loop renews. */
  #renewal?: Renewal;
  #expiry?: NodeJS.Timeout;
  #drained?: NodeJS.Timeout;
  #running = 0;

  constructor(
    private readonly cluster: Cluster,
    /** The client's connection when the last call was made. */
    private via: Connection,
    private readonly handler: Handler,
    private readonly options: ConsumeOptions,
  ) {
    setMaxListeners(0, this.#draining.signal, this.#work.signal);
    this.#receipts = new Receipts(options.concurrency || 32);
    this.#ttl = options.ttlMs || DEFAULT_TTL;
  }

  get joined(): boolean {
    return this.#name !== "";
  }

  /** One that has never acknowledged has nothing to keep, and may fail alike at every node. */
  get #resumable(): boolean {
    return this.#portable && this.#hasAcknowledged;
  }

  /** Returns why the member has ended, once no handler runs. */
  async run(request: Request<"consume">): Promise<unknown> {
    const unhooks = [onAbort([this.options.signal], this.#drain), onAbort([this.cluster.closing], this.#end)];
    this.cluster.onSilence.add(this.#flee);
    await this.#join(request);
    // This goes on while handlers finish, or their streams could pass to another member under them.
    for (let leaveBy = Infinity; !this.#lost && now() < leaveBy;) {
      if (this.#isOver()) leaveBy = Math.min(leaveBy, now() + this.cluster.allow(LONGEST_LEAVE));
      await (this.#connection ? this.#report(this.#connection, leaveBy) : this.#resume(request, leaveBy));
    }
    this.#setRenewal(undefined);
    while (this.#running > 0) await this.#changed.wait(Infinity);
    for (const unhook of unhooks) unhook();
    this.cluster.onSilence.delete(this.#flee);
    clearTimeout(this.#expiry);
    clearTimeout(this.#drained);
    this.#hangUp();
    return this.#taking.signal.reason;
  }

  async #join(request: Request<"consume">): Promise<void> {
    this.#checkLeaseIn(this.cluster.allow(JOIN_TIMEOUT));
    this.#call(request);
    while (!this.joined && !this.#taking.signal.aborted) {
      await this.#changed.wait(1000);
      if (!this.joined && this.cluster.addr !== this.via.addr) {
        this.#end(new TidelineError("UNAVAILABLE", "the client has left the node that was to take the member in"));
      }
    }
    this.#lost = !this.joined;
  }

  /** Has the client's present node take the member over. */
  async #resume(request: Request<"consume">, leaveBy: number): Promise<void> {
    if (now() - this.#resumedAt >= STEADY) this.#resumePause = RETRY_PAUSE;
    await pause(this.#resumePause);
    if (this.cluster.closed.aborted) this.#lost = true;
    if (!this.cluster.node || this.#lost) return;
    this.via = this.cluster.node;
    this.#resumedAt = now();
    this.#resumePause = Math.min(1.5 * this.#resumePause, LEAST_PATIENCE);
    const resume: Resume = { member: this.#name, term: ++this.#term, ...this.#receipts.toResume() };
    const longest = leaveBy < Infinity ? LONGEST_LEAVE / 3 : JOIN_TIMEOUT;
    const deadline = Math.min(now() + this.#patience(longest, 2), leaveBy);
    const call = this.#call({ ...request, generation: this.generation, resume });
    while (!call.answered && this.#connection && now() < deadline) await this.#changed.wait(deadline - now());
    if (!call.answered) this.#hangUp();
  }

  /** Sends one Acknowledge, and waits until the next is due. */
  async #report(connection: Connection, leaveBy: number): Promise<void> {
    const [ttl, { lag }] = [this.#ttl, this.cluster];
    const interval = Math.min(ttl / 4, 2000);
    const [sent, leave, drain] = [now(), leaveBy < Infinity, this.#taking.signal.aborted];
    const outcomes = this.#receipts.toAcknowledge();
    let timeout = leave ? leaveBy - sent : this.cluster.allow(2 * interval);
    if (this.#resumable)
      timeout = Math.min(timeout, leave ? this.#patience(LONGEST_LEAVE / 3, 3) : this.#patience(2 * interval, 4));
    try {
      const call = prepare("acknowledge", { member: this.#name, ...outcomes, leave, drain });
      const { validMs } = await connection.unary(call, timeout);
      if (leave) {
        this.#lost = true;
        return;
      }
      this.#receipts.acknowledged(outcomes);
      this.#hasAcknowledged = true;
      this.#validity.extend(sent + validMs);
      this.#checkLeaseIn(this.#validity.remainingMs);
      this.#changed.notify();
      // The node is late in renewing the lease, and the client has found another.
      const elsewhere = this.cluster.node && this.cluster.node !== this.via;
      if (this.#resumable && validMs < ttl / 2 && elsewhere) this.#hangUp();
    } catch (error) {
      // The call may have ended by now, with a better reason.
      await pause(RETRY_PAUSE);
      if (connection !== this.#connection) return;
      // This loop has been blocked meanwhile, and the node may be well.
      if (hasCode(error, "DEADLINE_EXCEEDED") && this.cluster.lag > lag + timeout / 8) return;
      if (this.#resumable && (mayResume(error, true) || hasCode(error, "NOT_FOUND"))) this.#hangUp();
      else if (leave || !mayResume(error, true)) this.#lose(error);
      return;
    }
    const idle = !this.#receipts.hasOutcomes() && drain === this.#taking.signal.aborted && !this.#isOver();
    // What the lease has left must outlast a block of half the TTL.
    if (idle && this.#connection) await this.#changed.wait(Math.min(ttl / 8, interval));
  }

  /** How long a node may take, so that the lease has time left for another. */
  #patience(longest: number, parts: number): number {
    const left = this.#validity.remainingMs;
    return this.cluster.allow(left > 0 ? Math.min(Math.max(left / parts, LEAST_PATIENCE), longest) : longest);
  }

  /** An Acknowledge takes several turns of this loop. One from the thread that helps a slow loop takes one. */
  #setRenewal(member: string | undefined): void {
    const { keeper } = this.cluster.renewals;
    if (this.#renewal) keeper?.remove(this.#renewal);
    if (member === undefined) return;
    // An answer may be valid for only two thirds of the TTL, so the thread renews as if that were shorter.
    this.#renewal = new Renewal({ member, validity: this.#validity.shared }, this.#ttl / 2, now(), () => undefined);
    keeper?.note(this.#renewal);
  }

  #isOver(): boolean {
    return this.#taking.signal.aborted && this.#running === 0;
  }

  readonly #flee = (silent: string) => {
    if (silent === this.#nodeName && this.#resumable) this.#hangUp();
  };

  readonly #drain = (why: unknown) => {
    this.#draining.abort(why);
    this.#taking.abort(why);
    if (this.options.drainMs)
      this.#drained ??= setTimeout(this.#end, Math.min(this.options.drainMs, LONGEST_TIMER), why);
    else this.#end(why);
    this.#changed.notify();
  };

  readonly #end = (why: unknown) => {
    this.#taking.abort(why);
    this.#work.abort(asLoss(why));
    this.#changed.notify();
  };

  #lose(why: unknown): void {
    this.#lost = true;
    this.#end(hasCode(why, "NOT_FOUND") ? new LeaseLostError("NOT_FOUND", "the member has ended") : why);
  }

  #checkLeaseIn(ms: number): void {
    clearTimeout(this.#expiry);
    this.#expiry = setTimeout(() => this.#mayWork() && this.#checkLeaseIn(this.#validity.remainingMs), ms);
  }

  /** It reads the clock, since the timer is late if the event loop has been blocked. */
  #mayWork(): boolean {
    if (this.#validity.remainingMs === 0)
      this.#end(new LeaseLostError("DEADLINE_EXCEEDED", "the member's lease is at risk"));
    return !this.#work.signal.aborted;
  }

  #call(request: Request<"consume">): { answered: boolean } {
    const call = { answered: false };
    const connection = (this.#connection = new Connection(this.via.addr, this.cluster.config, true));
    this.#nodeName = "";
    this.#receive(connection, request, call).catch((error: unknown) => {
      // A leave ends the call before its answer.
      if (connection !== this.#connection || (call.answered && this.#isOver())) return;
      if (!this.joined) this.#end(error);
      else if (this.#resumable && (mayResume(error, true) || (call.answered && hasCode(error, "NOT_FOUND"))))
        this.#hangUp();
      else this.#lose(error);
    });
    return call;
  }

  /** Ends the call. None of its batches begins from now on. */
  #hangUp(): void {
    this.#connection?.close();
    this.#connection = undefined;
    this.#changed.notify();
  }

  async #receive(connection: Connection, request: Request<"consume">, call: { answered: boolean }): Promise<void> {
    for await (const batch of connection.stream(prepare("consume", request), Infinity)) {
      if (connection !== this.#connection) return;
      this.#portable ||= batch.resumable;
      if (!call.answered) {
        call.answered = true;
        this.#name = batch.member;
        this.#nodeName = batch.node;
        this.generation = batch.generation;
        if (!this.#lost) this.#setRenewal(batch.member);
        this.#changed.notify();
        while (!this.#hasAcknowledged && !this.#lost) await this.#changed.wait(Infinity, this.#work.signal);
      }
      while (batch.events.length > 0 && this.#receipts.isFull) {
        await this.#changed.wait(Infinity);
        if (connection !== this.#connection) return;
      }
      // An older node doesn't drain, and would send again at once what is given back.
      if (batch.events.length > 0 && (this.#portable || !this.#taking.signal.aborted)) void this.#handle(batch);
    }
  }

  async #handle(batch: Batch): Promise<void> {
    const { events, failures, wasParked } = batch;
    const rest = { id: batch.id, handled: 0, error: "", interrupted: true, retryAfterMs: 0 };
    this.#running++;
    this.#receipts.take(batch);
    try {
      let [worked, reportBy] = [0, Infinity];
      for (const event of events) {
        // Handlers that block would otherwise add up in one turn of the event loop.
        for (let slice; now() < reportBy && (slice = this.cluster.handlersSlice.check());) await slice;
        if (!this.#mayWork() || this.#taking.signal.aborted || now() >= reportBy) break;
        const began = now();
        const failed = rest.handled === 0 ? failures : 0;
        const signals = { signal: this.#work.signal, draining: this.#draining.signal };
        if (event.type === "RESYNC") await (this.options.onResync ?? warn)(event);
        else await this.handler(event, { ...signals, wasParked, failures: failed, attempt: failed + 1 });
        if (rest.handled++ === 0) reportBy = began + this.cluster.allow(LONGEST_UNREPORTED);
        if ((worked += now() - began) >= LONGEST_UNREPORTED) break;
        await setImmediate(); // A handler that never waits must not keep the acknowledgements from going out.
      }
    } catch (error) {
      // An interruption is no fault of the event's.
      rest.interrupted = !this.#mayWork() || isAbort(error, this.#draining.signal);
      rest.error = (error instanceof Error ? String(error) : inspect(error)).slice(0, 1000);
      rest.retryAfterMs = retryAfterMs(error);
      if (!rest.interrupted && !(error instanceof RetryAfter))
        process.emitWarning(`an event of ${events[0].stream} has failed: ${rest.error}`, "TidelineWarning");
    }
    this.#receipts.finish(rest);
    this.#running--;
    this.#changed.notify();
  }
}

function isAbort(error: unknown, signal: AbortSignal): boolean {
  return signal.aborted && (error === signal.reason || (error instanceof Error && error.cause === signal.reason));
}

function warn({ shard }: Event): void {
  process.emitWarning(`events of shard ${shard} may have been gone before the group got to them`, "TidelineWarning");
}
