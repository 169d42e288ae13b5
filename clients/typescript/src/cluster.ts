import { setMaxListeners } from "node:events";

import type { Metadata, ServiceError } from "@grpc/grpc-js";

import { NodeClock } from "./clock.js";
import type { Config } from "./config.js";
import { Connection, historyIn, type Method, prepare, type Request, type Response } from "./connection.js";
import { Detours } from "./detours.js";
import { fromStatus, hasCode, isTransient, RefusedError, TidelineError, UnknownOutcomeError } from "./errors.js";
import type { Outcomes } from "./generated/tideline.js";
import { type Address, Names } from "./names.js";
import { Producer } from "./producer.js";
import { type Principal, Renewals } from "./renewals.js";
import { Standby } from "./standby.js";
import { Condition, msSince, now, onAbort, pause, RETRY_PAUSE, StartingLine, TimeSlice, Watchdog } from "./waiting.js";

/** The silence that a node is allowed. It doubles after each lap in which no node would do. */
const SHORTEST_SILENCE = 400;
const LONGEST_SILENCE = 1600;
/** A dial with TLS takes three round trips. If so many have each met only silence, every third gets so long. */
const UNHEARD_DIALS = 9;
const LONGEST_DIAL = 6400;
/** A node that has kept the client for this long ends a series of failures. */
const SETTLED_AFTER = 10_000;
/** How long a node keeps a caller that waits for a shard beyond its reach. */
const STRANDED_AFTER = 1000;
/** How long closing waits for what is being deregistered. The rest expires. */
const LONGEST_FAREWELL = 2000;
/** It waits for longer while a member leaves, even between two nodes, or the member's finished work would be repeated. */
export const LONGEST_LEAVE = 6000;
/** An old reading of the event loop's lag counts for half after so long. */
const LAG_HALF_LIFE = 3000;
/** A lock or a member waits through any outage, even at a wrong address. So the client warns of one that lasts so long. */
const WARN_AFTER = 5000;
/** A client keeps a standby once it has made so many calls in a second, or has a watch, a lease or a member. */
const BUSY_CALLS = 3;
/** On a slow link the pulse may wait behind large answers. So this many bytes from one sweep to the next count as one. */
const PULSE_BYTES = 1000;
const SWEEP_EVERY = 100;
/** The writes that give a stream an event, which a watch that has yet to start must not miss. */
const MAKES_EVENTS: Method[] = ["append", "deleteStream", "setTimer"];

export interface CallOptions {
  /**
   * Gives up the call, which then throws the signal's reason. A write may still take effect, so if that reason is a
   * RefusedError, one that has been sent throws UnknownOutcomeError instead.
   */
  signal?: AbortSignal;
}

interface Policy extends CallOptions {
  deadline?: number;
  /** Set for a write. It says what to do after a try whose outcome is unknown. */
  inDoubt?: "repeat" | "fail";
}

/** Uses one node at a time, and leaves it when its pulse stops. See THE PULSE in `api/tideline.proto`. */
export class Cluster {
  readonly producer: Producer;
  readonly names: Names;
  readonly renewals: Renewals;
  readonly standby = new Standby(this);
  readonly detours = new Detours(this);
  /** Each is given the name of a node that the other nodes have found silent. */
  readonly onSilence = new Set<(node: string) => void>();
  /** The calls and appends of the present second. */
  calls = 0;
  /** How late a timer has lately been, which is about a turn of the event loop. */
  lag = 0;
  /** The address that the client is at, or is trying, and its connection while the node has a pulse. */
  addr?: Address;
  node?: Connection;
  readonly #life = new AbortController();
  readonly #closing = new AbortController();
  readonly #farewells = new Set<Promise<unknown>>();
  #members = 0;
  readonly starting = new StartingLine();
  readonly timeSlice = new TimeSlice();
  readonly handlersSlice = new TimeSlice();
  /** Ends the present visit. */
  #leave?: (why: string, graceMs: number) => void;
  /** Set from `leave` until the client has left. */
  #isInvited = false;
  #leftAt = -Infinity;
  /** How many nodes in a row have been silent from the dial on, and whether the last to answer was that far away. */
  #unheard = 0;
  #isFar = false;
  readonly #changed = new Condition();
  /** Why the last node was left, while there is no current one. */
  #trouble?: TidelineError;
  #warnAt = now() + WARN_AFTER;
  /** That of the last node to tell the time. */
  #clock?: NodeClock;

  constructor(
    readonly config: Config,
    principal?: Principal,
  ) {
    setMaxListeners(0, this.closed, this.closing);
    this.producer = new Producer(config);
    this.renewals = new Renewals(this, principal);
    this.names = new Names(config.addrs);
    void this.#roam();
  }

  get closed(): AbortSignal {
    return this.#life.signal;
  }

  /** Aborts before `closed`, while there is still time for farewells. */
  get closing(): AbortSignal {
    return this.#closing.signal;
  }

  /** Lets a deregistration go on without its caller, and ignores a failure. */
  farewell(work: Promise<unknown>): void {
    this.#farewells.add(work);
    void work.catch(() => undefined).then(() => this.#farewells.delete(work));
  }

  /** Has closing wait for a member. */
  awaitLeave(running: Promise<unknown>): void {
    this.#members++;
    void running.catch(() => undefined).then(() => this.#members--);
  }

  /** Adds the time that a call takes in this event loop to that which a node may take. */
  allow(ms: number): number {
    return ms + 4 * this.lag;
  }

  async close(): Promise<void> {
    const began = now();
    this.#closing.abort(new RefusedError("CANCELLED", "the client is closed"));
    const awaitsMember = () => this.#members > 0 && now() - began < this.allow(LONGEST_LEAVE);
    while (awaitsMember() || (this.#farewells.size > 0 && this.node && now() - began < LONGEST_FAREWELL))
      await pause(5);
    this.#life.abort(this.closing.reason);
  }

  deadline(): number {
    return now() + this.config.timeoutMs;
  }

  /** The fields that have a request's durations count from when it was first made, however late this try arrives. */
  date(asked: number): { waitedMs: bigint; askedUnixMs?: bigint; askedByUnixMs?: bigint } {
    const clock = this.#clock;
    return { waitedMs: msSince(asked), askedUnixMs: clock?.earliest(asked), askedByUnixMs: clock?.latest(asked) };
  }

  async #roam(): Promise<void> {
    let sweeps = 0;
    let sweptAt = now();
    const sweeper = setInterval(() => {
      const passed = now() - sweptAt;
      this.lag = Math.max(this.lag * 0.5 ** (passed / LAG_HALF_LIFE), passed - SWEEP_EVERY);
      this.renewals.noteTurn(passed);
      sweptAt = now();
      this.producer.expire(now(), () => this.#timedOut());
      this.detours.sweep();
      if ((this.calls >= BUSY_CALLS || this.renewals.hasLeases) && this.node) this.standby.start();
      if (sweeps++ % (1000 / SWEEP_EVERY) === 0) this.calls = 0;
    }, SWEEP_EVERY);
    await this.#awaitAddresses();
    for (let silence = SHORTEST_SILENCE, failures = 0; !this.closed.aborted;) {
      const began = now();
      const connection = this.standby.take() ?? new Connection(this.addrAfter(1), this.config);
      this.addr = connection.addr;
      this.#isInvited = false;
      const why = await this.#visit(connection, silence);
      this.#leftAt = now();
      if (!this.closed.aborted) this.names.refresh(this.addr);
      this.producer.detach(why);
      if (why.code === "UNAUTHENTICATED") {
        this.producer.expire(Infinity, () => why);
        this.renewals.endAll(why); // Without a node, no renewal is sent that could learn of it.
      }
      if (now() - began >= SETTLED_AFTER) {
        [silence, failures] = [SHORTEST_SILENCE, 0];
        continue;
      }
      if (this.#isInvited) continue;
      this.producer.slowStart(now() - began >= STRANDED_AFTER);
      // The whole cluster may be busy, with a crowd such as this client is part of.
      if (++failures % this.names.addresses.length === 0) await pause(silence / 8);
      // One address may stand for several nodes.
      if (failures % Math.max(this.names.addresses.length, 3) === 0) silence = Math.min(2 * silence, LONGEST_SILENCE);
    }
    clearInterval(sweeper);
    this.detours.sweep();
    this.producer.expire(Infinity, () => this.closed.reason as TidelineError);
  }

  async #awaitAddresses(): Promise<void> {
    this.names.refresh();
    while (this.names.addresses.length === 0 && !this.closed.aborted) {
      this.names.refresh();
      this.#move(undefined, this.names.explain());
      await this.names.answered.wait(250, this.closed).catch(() => undefined);
    }
  }

  /** One that has lately moved waits out a silence. Each move adds to a load, as all its watches begin again. */
  get isSettled(): boolean {
    return now() - this.#leftAt >= SETTLED_AFTER;
  }

  /** Moves to the standby, which has asked for that. See `Connection.retire`. */
  leave(why: string, graceMs: number): void {
    this.#isInvited = true;
    this.#leave?.(why, graceMs);
  }

  /** Uses a node for as long as it is good, and returns why it no longer is. */
  async #visit(connection: Connection, silence: number): Promise<TidelineError> {
    const { addr } = connection;
    let end!: (why: TidelineError) => void;
    const ended = new Promise<TidelineError>((resolve) => (end = resolve));
    const leave = (why: string) => end(new TidelineError("UNAVAILABLE", `${addr.toString()} ${why}`));
    let grace = 0;
    this.#leave = (why, graceMs) => {
      grace = graceMs;
      leave(why);
    };
    const unhook = onAbort([this.closed], () => leave("was left, since the client is closed"));
    // It runs from the dial on, since a frozen node's kernel still accepts connections.
    const began = now();
    const mayBeFar = this.#isFar || (this.#unheard >= UNHEARD_DIALS && this.#unheard % 3 === 0);
    let isSilent = false;
    const silent = () => {
      isSilent = true;
      leave("is silent");
    };
    let watchdog = new Watchdog(mayBeFar ? LONGEST_DIAL : silence, silent);
    const allowSilence = (ms: number) => {
      watchdog.stop();
      watchdog = new Watchdog(ms, silent);
    };
    const settling = setTimeout(allowSilence, SETTLED_AFTER, SHORTEST_SILENCE);

    let received = connection.received;
    const metering = setInterval(() => {
      if (this.node && connection.received - received >= PULSE_BYTES) watchdog.heard();
      received = connection.received;
    }, SWEEP_EVERY);

    const clock = new NodeClock();
    let history = historyIn(this.config.metadata);
    const receive = (message: Outcomes) => {
      // The later history would never get what it acknowledges.
      if (history !== historyIn(this.config.metadata)) return leave("is in an earlier history than another node");
      if (!connection.hasPulse) {
        connection.hasPulse = true;
        this.#isFar = now() - began > this.allow(this.#isFar ? SHORTEST_SILENCE : LONGEST_SILENCE);
        if (mayBeFar) allowSilence(silence);
      }
      watchdog.heard();
      if (message.unixMs) {
        clock.hear(message.unixMs);
        this.#clock = clock;
      }
      connection.name ||= message.node;
      if (message.cluster) this.config.metadata.set("tideline-cluster", message.cluster); // No other will serve it now.
      this.producer.receive(message);
      if (message.cutOff && !message.stillServes) return leave("is cut off from the cluster, or from a shard");
      if (!this.node) {
        this.#move(connection, undefined);
        this.standby.review();
      }
      const passedNoBalancer = connection.name === addr.given || connection.name === addr.target;
      if (message.members.length > 0 && passedNoBalancer) this.names.learn(message.members);
      if (message.callers > 0) void this.standby.lookAround(connection, message.callers);
    };
    const pipeline = connection.pipeline().on("data", receive);
    pipeline.on("metadata", (header: Metadata) => (history = historyIn(header) || history));
    pipeline.on("error", (error: ServiceError) => end(fromStatus(error)));
    this.producer.attach((message) => pipeline.write(message));

    const why = await ended;
    pipeline.off("data", receive); // A late outcome would be taken for one of the next call's.
    unhook();
    watchdog.stop();
    clearTimeout(settling);
    clearInterval(metering);
    this.#unheard = isSilent && !connection.hasPulse ? this.#unheard + 1 : 0;
    this.#move(undefined, this.names.explain(why));
    if (grace > 0) connection.retire(why.message, grace);
    else connection.close(why.message);
    return why;
  }

  #move(to: Connection | undefined, trouble: TidelineError | undefined): void {
    if (this.node) {
      this.#warnAt = now() + WARN_AFTER;
    } else if (trouble && now() >= this.#warnAt && !this.closed.aborted) {
      this.#warnAt = Infinity;
      const warning = `no node has served this client for ${WARN_AFTER / 1000} s, and it goes on trying`;
      process.emitWarning(`${warning} ${this.config.addrs.join(",")}: ${trouble.message}`, "TidelineWarning");
    }
    this.node = to;
    this.#trouble = trouble;
    this.#changed.notify();
  }

  #timedOut(why = this.#trouble): RefusedError {
    const detail = why ? `: ${why.message}` : "";
    return new RefusedError("DEADLINE_EXCEEDED", `no answer in ${this.config.timeoutMs} ms${detail}`);
  }

  /** Waits until the client is with a node that has a pulse. */
  async current(deadline: number, signal?: AbortSignal): Promise<Connection> {
    this.closed.throwIfAborted();
    signal?.throwIfAborted();
    while (!this.node?.isOpen) {
      if (now() >= deadline) throw this.#timedOut();
      await this.#changed.wait(deadline - now(), signal, this.closed);
      if (this.#trouble?.code === "UNAUTHENTICATED") throw this.#trouble;
    }
    return this.node;
  }

  /** The address that is so many steps after the current node's. */
  addrAfter(steps: number): Address {
    return this.names.after(this.addr, steps);
  }

  /** Makes a call until it has a final answer, at whichever node the client is with. */
  async call<M extends Method>(method: M, request: Request<M>, policy: Policy): Promise<Response<M>> {
    const call = prepare(method, request);
    const stream = MAKES_EVENTS.includes(method) ? String((request as { stream?: string }).stream) : undefined;
    return await this.#repeat(policy, (node, timeoutMs) => node.unary(call, timeoutMs, policy.signal), stream);
  }

  /** Is `call` for a Read, whose durations count from now in every try. */
  async read(request: Request<"read">, policy: Policy): Promise<Response<"read">> {
    const asked = now();
    const late = () => prepare("read", { ...request, ...this.date(asked) });
    late(); // A bad argument fails at once, even in an outage.
    return await this.#repeat(policy, (node, timeoutMs) => node.unary(late(), timeoutMs, policy.signal));
  }

  /** Is `call` for a read whose answer comes in pages. They are all from one try. */
  async gather<M extends Method>(method: M, request: Request<M>, policy: Policy): Promise<Response<M>[]> {
    const call = prepare(method, request);
    return await this.#repeat(policy, (node, timeoutMs) => node.pages(call, timeoutMs, policy.signal));
  }

  /** A write that gives a `stream` an event first waits for the watches of it that have yet to start. */
  async #repeat<Answer>(
    policy: Policy,
    attempt: (node: Connection, timeoutMs: number) => Promise<Answer>,
    stream?: string,
  ): Promise<Answer> {
    const { signal, inDoubt, deadline = this.deadline() } = policy;
    let doubtful = false;
    this.calls++;
    try {
      const holds = stream === undefined ? [] : this.producer.holdsOn(stream);
      if (holds.length > 0 && !(await this.producer.awaitRelease(holds, deadline, signal))) {
        throw this.#timedOut(
          this.#trouble ?? new TidelineError("UNAVAILABLE", "a watch of the stream had yet to start"),
        );
      }
      for (;;) {
        const connection = await this.current(deadline, signal);
        try {
          return await attempt(connection, deadline - now());
        } catch (error) {
          if (!signal?.aborted && !isTransient(error)) throw error;
          // A try that is given up fails with the signal's reason, which says nothing of what the node has done.
          doubtful ||= inDoubt !== undefined && (signal?.aborted === true || !hasCode(error, "ABORTED"));
          if (signal?.aborted || (doubtful && inDoubt === "fail")) throw error;
          if (connection.isOpen) await pause(RETRY_PAUSE, signal, this.closed); // Otherwise the next try is at another.
          if (now() >= deadline) throw this.#timedOut(error as TidelineError);
        }
      }
    } catch (error) {
      let why = error as TidelineError;
      if (signal?.aborted) {
        const reason: unknown = signal.reason;
        if (inDoubt === undefined || !(reason instanceof RefusedError)) throw reason;
        // Another call's refusal must not pass for this write's.
        why = new RefusedError("CANCELLED", reason.message, { cause: reason });
      }
      throw doubtful ? new UnknownOutcomeError(why) : why;
    }
  }
}
