/** The pause between the tries of a request, in milliseconds. */
export const RETRY_PAUSE = 50;

/** Milliseconds on a monotonic clock. */
export function now(): number {
  return performance.now();
}

export function msSince(moment: number): bigint {
  return BigInt(Math.floor(now() - moment));
}

/** Calls `listener` when a signal aborts, or at once if one has. It returns a function that stops listening. */
export function onAbort(signals: (AbortSignal | undefined)[], listener: (reason: Error) => void): () => void {
  const check = () => {
    const aborted = signals.find((signal) => signal?.aborted);
    if (aborted) listener(aborted.reason as Error);
  };
  for (const signal of signals) signal?.addEventListener("abort", check);
  check();
  return () => {
    for (const signal of signals) signal?.removeEventListener("abort", check);
  };
}

/** Waits for work, or throws the signal's reason and lets the work go on. */
export function unlessAborted<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => void work.then(resolve, reject).finally(onAbort([signal], reject)));
}

/** A condition variable. */
export class Condition {
  readonly #waiters = new Set<() => void>();

  notify(): void {
    for (const wake of this.#waiters) wake();
  }

  /** Returns at the next `notify`, or after `ms`. It throws the reason of a signal that aborts. */
  async wait(ms: number, ...signals: (AbortSignal | undefined)[]): Promise<void> {
    let wake!: () => void;
    const woken = new Promise<void>((resolve) => (wake = resolve));
    const timer = ms < Infinity ? setTimeout(wake, Math.max(ms, 0)) : undefined;
    const unhook = onAbort(signals, wake);
    this.#waiters.add(wake);
    await woken;
    this.#waiters.delete(wake);
    unhook();
    clearTimeout(timer);
    for (const signal of signals) signal?.throwIfAborted();
  }
}

/** So long, give or take half, so that clients which failed together don't retry together. */
export function jittered(ms: number): number {
  return ms * (0.5 + Math.random());
}

export function pause(ms: number, ...signals: (AbortSignal | undefined)[]): Promise<void> {
  return new Condition().wait(jittered(ms), ...signals);
}

/**
 * Bounds how long a client's watches, or its handlers, go on with events that have come already, in one turn of the event loop.
 * Readers that never wait would otherwise keep the loop from all else until their buffers were empty.
 */
export class TimeSlice {
  static readonly MS = 10;
  #end = Infinity;
  #next?: Promise<void>;

  /** Returns what a reader must wait for before its next event, if anything. */
  check(): Promise<void> | undefined {
    if (this.#next) return now() > this.#end ? this.#next : undefined;
    this.#end = now() + TimeSlice.MS;
    this.#next = new Promise((resolve) => setImmediate(() => resolve((this.#next = undefined))));
    return undefined;
  }
}

/**
 * Calls `silent` once `heard` has not been called for `limit` milliseconds.
 *
 * It counts ticks, not time. Otherwise a program that blocks its event loop would take
 * that for the node's silence, though the messages are waiting in its socket.
 */
export class Watchdog {
  #ticks = 0;
  readonly #timer: NodeJS.Timeout;

  constructor(limit: number, silent: () => void) {
    this.#timer = setInterval(() => {
      if (++this.#ticks > 4) silent();
    }, limit / 4);
  }

  heard(): void {
    this.#ticks = 0;
  }

  /** Stops counting until the next `heard`. */
  suspend(): void {
    this.#ticks = -Infinity;
  }

  stop(): void {
    clearInterval(this.#timer);
  }
}

/**
 * Lets only so many watches at a time wait for their first answer, each for a moment, since a shard may be down.
 *
 * Thousands of calls at once keep both ends from their pulse. The client would then leave the node, and begin all again.
 */
export class StartingLine {
  static readonly AT_ONCE = 64;
  static readonly LONGEST_TURN = 1000;
  #free = StartingLine.AT_ONCE;
  readonly #waiters = new Set<() => void>();

  /** Waits for a turn, and returns what ends it. That may be called more than once. */
  async enter(...signals: (AbortSignal | undefined)[]): Promise<() => void> {
    if (this.#free > 0) this.#free--;
    else await this.#awaitTurn(signals);
    let ended = false;
    const leave = () => {
      if (ended) return;
      ended = true;
      clearTimeout(timer);
      const [next] = this.#waiters;
      if (next) next();
      else this.#free++;
    };
    const timer = setTimeout(leave, StartingLine.LONGEST_TURN);
    return leave;
  }

  #awaitTurn(signals: (AbortSignal | undefined)[]): Promise<void> {
    let unhook: () => void;
    return new Promise<void>((resolve, reject) => {
      const wake = () => {
        this.#waiters.delete(wake);
        resolve();
      };
      this.#waiters.add(wake);
      unhook = onAbort(signals, (why) => {
        this.#waiters.delete(wake);
        reject(why);
      });
    }).finally(() => unhook());
  }
}
