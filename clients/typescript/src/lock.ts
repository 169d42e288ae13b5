import { setMaxListeners } from "node:events";

import type { CallOptions, Cluster } from "./cluster.js";
import { hasCode, LeaseLostError } from "./errors.js";
import type { FencingToken, LockQueue_Holder as Holder, Registration } from "./generated/tideline.js";
import { type Lease, register } from "./lease.js";
import { Condition, onAbort, pause, RETRY_PAUSE, unlessAborted } from "./waiting.js";
import { type WatchedList, watchRegistrations } from "./watch.js";

export interface LockOptions extends CallOptions {
  /** How long the lock waits for a holder that dies. The default is 10 s. */
  ttlMs?: number;
  /** Shown to those who ask who holds it. For an election, give the leader's address. */
  value?: string;
}

/** Each contender is an instance of the service NAME#lock, and the lowest incarnation holds the lock. */
export async function acquire(
  cluster: Cluster,
  name: string,
  { ttlMs, value = "", signal }: LockOptions,
): Promise<Lock> {
  for (let waiting = false; ; waiting = true) {
    let registering: Promise<Lease> | undefined;
    try {
      // A bad name or a missing right must not join the queue.
      await cluster.call("getLock", { lock: name }, { signal });
      waiting = true;
      // This takes no signal: a registration that is given up halfway would hold up the queue for a TTL.
      registering = register(cluster, `${name}#lock`, crypto.randomUUID(), { ttlMs, lingerMs: 0, meta: { value } });
      const lease = await unlessAborted(registering, signal);
      await awaitTurn(cluster, name, lease, signal);
      return new Lock(name, lease);
    } catch (error) {
      if (registering) await leaveQueue(cluster, registering);
      signal?.throwIfAborted();
      cluster.closed.throwIfAborted();
      if (waiting && hasCode(error, "DATA_LOSS", "ABORTED")) await pause(DOUBT_PAUSE, signal, cluster.closed);
      else if (!hasCode(error, "NOT_FOUND", "DEADLINE_EXCEEDED", "UNKNOWN")) throw error;
    }
  }
}

/** How long a contender that gives up waits to be out of the queue, since its program may be about to exit. */
const LEAVING_WAIT = 500;
/** How often a contender asks whether locks are still in doubt after a loss. */
const DOUBT_PAUSE = 500;

async function leaveQueue(cluster: Cluster, registering: Promise<Lease>): Promise<void> {
  const left = new Condition();
  cluster.farewell(registering.then((lease) => lease.deregister()).finally(() => left.notify()));
  await left.wait(LEAVING_WAIT);
}

/** Returns once the lease is first in the queue, and is not at risk. */
async function awaitTurn(cluster: Cluster, name: string, lease: Lease, signal?: AbortSignal): Promise<void> {
  const waiting = new AbortController();
  const unhook = onAbort([signal, lease.signal], (why) => waiting.abort(why));
  try {
    for await (const queue of watchLock(cluster, name, waiting.signal)) {
      if (queue.at(0)?.token === lease.incarnation) break;
    }
    waiting.signal.throwIfAborted();
    while (lease.remainingMs === 0) await pause(RETRY_PAUSE, waiting.signal);
  } finally {
    unhook();
  }
}

/** This uses Watch rather than WatchLock, which can't tell a quiet lock from a node that has lost the lock's shard. */
export function watchLock(
  cluster: Cluster,
  name: string,
  signal?: AbortSignal,
): AsyncGenerator<WatchedList<Holder>, void> {
  return watchRegistrations(cluster, { service: `${name}#lock` }, queueOf, signal);
}

function queueOf(contenders: Registration[]): Holder[] {
  const queue = contenders.map(({ incarnation, meta }) => ({ token: incarnation, value: meta.value || "" }));
  return queue.sort((a, b) => Number(a.token - b.token));
}

/** One turn at holding a name. */
export class Lock implements AsyncDisposable {
  /** A holder can be paused just after checking that it is one. So give this to whatever the lock protects. */
  readonly fence: FencingToken;
  readonly #lease: Lease;
  readonly #turn = new AbortController();

  /** @internal */
  constructor(name: string, lease: Lease) {
    this.fence = { lock: name, token: lease.incarnation };
    this.#lease = lease;
    setMaxListeners(0, this.signal);
    onAbort([lease.signal], (why) => this.#turn.abort(why));
    this.#watchClock().catch(() => undefined); // It throws when the turn ends.
  }

  async #watchClock(): Promise<void> {
    while (this.held) await new Condition().wait(this.#lease.remainingMs, this.signal);
  }

  /** Aborts before any other can hold the lock: when its lease is at risk, or at `unlock`. That is final. */
  get signal(): AbortSignal {
    return this.#turn.signal;
  }

  /** Like `signal`, but it reads the clock. So it is right even if the event loop has been blocked. */
  get held(): boolean {
    if (this.#lease.remainingMs === 0 && !this.signal.aborted) {
      this.#turn.abort(
        new LeaseLostError("DEADLINE_EXCEEDED", `the lock ${this.fence.lock} has gone a TTL without a renewal`),
      );
      void this.#lease[Symbol.asyncDispose](); // Renewals would keep the next in line waiting.
    }
    return !this.signal.aborted;
  }

  /** Passes the lock to the next in line. If this fails, that happens after the TTL. */
  unlock(): Promise<void> {
    return this.#lease.deregister();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.#lease[Symbol.asyncDispose]();
  }
}
