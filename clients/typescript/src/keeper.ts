import { Worker } from "node:worker_threads";

import type { Config, Trust } from "./config.js";
import type { Renewal } from "./renewals.js";
import { now } from "./waiting.js";

/** A turn of the event loop is slow if it takes this share of a lease's TTL, and at least so long. */
const SLOW_SHARE = 1 / 30;
const LEAST_SLOW = 150;
/** One slow turn is only a pause. */
const SLOW_TURNS = 2;

/** Each thread's `now` has a zero of its own. Times that pass between them have this added. A pause spoils one reading. */
export const CLOCK_OFFSET = Math.max(...[1, 2, 3].map(() => Number(process.hrtime.bigint()) / 1e6 - now()));

/** Until when a member may work. Both threads extend it, and it is right without a turn of the program's loop. */
export class Validity {
  constructor(readonly shared: BigInt64Array = new BigInt64Array(new SharedArrayBuffer(8))) {}

  get remainingMs(): number {
    return Math.max(Number(Atomics.load(this.shared, 0)) - CLOCK_OFFSET - now(), 0);
  }

  /** If the threads race, the time that is kept is still a true one. */
  extend(until: number): void {
    const time = BigInt(Math.floor(until + CLOCK_OFFSET - 1)); // The millisecond allows for the error of the two offsets.
    if (time > Atomics.load(this.shared, 0)) Atomics.store(this.shared, 0, time);
  }
}

export interface KeeperData {
  addrs: string[];
  trust?: Trust;
  headers: Record<string, unknown>;
}

/** What the program's loop tells the thread: that it has taken a turn, or how a lease stands, or that one has ended. */
export type ToKeeper =
  | { turned: number; history: string; members?: string[] }
  | { id: number; request: Renewal["request"]; ttlMs: number; renewed: number }
  | { id: number };

/** The thread has renewed some leases, with tries that were sent at these times. */
export type FromKeeper = [id: number, sent: number][];

/**
 * Has a second thread renew a client's leases and members too, once the program's own event loop has proved slow.
 *
 * Each step of a dial or a call takes a turn of a loop, so a slow one would lose its leases with every node that goes.
 * The thread renews only while that loop takes turns, so a program that has hung loses its leases as one that has died does.
 */
export class Keeper {
  readonly #ids = new Map<Renewal, number>();
  readonly #leases = new Map<number, Renewal>();
  #lastId = 0;
  #worker?: Worker;
  #hasStarted = false;
  #slowTurns = 0;
  /** The nodes that the thread has been told of. Those that were given may all be gone. */
  #members?: string[];

  constructor(private readonly config: Config) {}

  /** Takes a lease that is new, or whose request has changed. */
  note(lease: Renewal): void {
    const id = this.#ids.get(lease) ?? ++this.#lastId;
    this.#ids.set(lease, id);
    this.#leases.set(id, lease);
    this.#tell({ id, request: lease.request, ttlMs: lease.ttlMs, renewed: lease.renewed + CLOCK_OFFSET });
  }

  remove(lease: Renewal): void {
    const id = this.#ids.get(lease) ?? 0;
    this.#ids.delete(lease);
    if (this.#leases.delete(id)) this.#tell({ id });
  }

  /** Follows a timer of the program's loop, which has come so long after the last. */
  noteTurn(ms: number, history: string, members: string[]): void {
    const isSlow = ms >= LEAST_SLOW && [...this.#ids.keys()].some(({ ttlMs }) => ms >= SLOW_SHARE * ttlMs);
    this.#slowTurns = isSlow ? this.#slowTurns + 1 : 0;
    if (this.#slowTurns >= SLOW_TURNS && !this.#hasStarted) this.#start();
    if (!this.#worker) return;
    this.#tell({ turned: now() + CLOCK_OFFSET, history, members: members === this.#members ? undefined : members });
    this.#members = members;
  }

  close(): void {
    void this.#worker?.terminate();
  }

  #tell(message: ToKeeper): void {
    this.#worker?.postMessage(message);
  }

  #start(): void {
    this.#hasStarted = true;
    const fail = (error: unknown) => {
      this.#worker = undefined;
      const warning = "this event loop is slow and may lose its leases, since the thread that renews them has failed";
      process.emitWarning(`${warning}: ${String(error)}`, "TidelineWarning");
    };
    const { addrs, trust, metadata } = this.config;
    const workerData: KeeperData = { addrs, trust, headers: metadata.getMap() };
    try {
      // Some of the program's own options are refused for a thread, such as --input-type.
      this.#worker = new Worker(new URL("keeper-thread.js", import.meta.url), { workerData, execArgv: [] });
    } catch (error) {
      return fail(error);
    }
    this.#worker.on("error", fail).on("message", (renewals: FromKeeper) => {
      for (const [id, sent] of renewals) {
        const lease = this.#leases.get(id);
        // The millisecond allows for the error of the two offsets.
        if (lease) lease.renewed = Math.max(lease.renewed, sent - CLOCK_OFFSET - 1);
      }
    });
    this.#worker.unref();
    for (const lease of this.#ids.keys()) this.note(lease);
  }
}
