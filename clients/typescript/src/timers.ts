import type { CallOptions, Cluster } from "./cluster.js";
import { ConflictError, hasCode } from "./errors.js";
import type { CancelTimerRequest, FencingToken, SetTimerRequest, Timer } from "./generated/tideline.js";
import { wrongOption } from "./numbers.js";

/** A timer fires `at` a time, or `afterMs` by the cluster's clocks. */
export type TimerTime = { at: Date; afterMs?: never } | { afterMs: number; at?: never };

export interface CancelTimerOptions extends CallOptions {
  /**
   * Throw ConflictError unless this is the cursor of the stream's last event, or is "" and the stream has none.
   * A timer's event moves that, so a handler that gives this can't set a fired timer again when it is repeated.
   */
  ifLast?: string;
  /** Throw ConflictError once a later holder of the lock has written the stream. */
  fence?: FencingToken;
}

export interface SetTimerOptions extends CancelTimerOptions {
  /** Those of the event, beside `timer`. */
  headers?: Record<string, string>;
}

export interface ListTimersOptions extends CallOptions {
  /** After a loss that is yet to be confirmed, yield what is left instead of throwing DATA_LOSS. */
  includeUnsure?: boolean;
}

function timeOf(when: TimerTime): Pick<SetTimerRequest, "atMs" | "afterMs"> {
  const { at, afterMs } = Object(when) as { at?: unknown; afterMs?: unknown };
  if ((at === undefined) === (afterMs === undefined)) throw wrongOption("when", "{ at } or { afterMs }", when);
  if (at instanceof Date && !Number.isNaN(at.getTime())) return { atMs: BigInt(at.getTime()) };
  if (at !== undefined) throw wrongOption("at", "a valid Date", at);
  if (typeof afterMs === "number" && Math.abs(afterMs) <= Number.MAX_SAFE_INTEGER) {
    return { afterMs: BigInt(Math.ceil(Math.max(afterMs, 0))) };
  }
  throw wrongOption("afterMs", "a number of milliseconds", afterMs);
}

/**
 * Every try says what it has seen. So of several tries one at most takes effect, and a late one can't undo a later
 * call. A conflict without `found` is that of `ifLast`.
 */
async function change(
  cluster: Cluster,
  method: "setTimer" | "cancelTimer",
  request: Partial<SetTimerRequest & CancelTimerRequest>,
  { ifLast, fence, signal }: CancelTimerOptions,
): Promise<void> {
  const whole = { ...request, ifLast, fence: fence && { lock: fence.lock, token: fence.token } };
  const policy = { signal, deadline: cluster.deadline(), inDoubt: "repeat" } as const;
  for (let seen = 0n; ;) {
    try {
      await cluster.call(method, { ...whole, seen }, policy);
      return;
    } catch (error) {
      const found = error instanceof ConflictError ? error.found : undefined;
      if (!found || found.fencingToken) throw error;
      seen = found.seen;
    }
  }
}

export async function setTimer(
  cluster: Cluster,
  timer: Pick<Timer, "stream" | "id" | "data">,
  when: TimerTime,
  options: SetTimerOptions,
): Promise<void> {
  await change(cluster, "setTimer", { ...timer, ...timeOf(when), headers: { ...options.headers } }, options);
}

export async function cancelTimer(
  cluster: Cluster,
  stream: string,
  id: string,
  options: CancelTimerOptions,
): Promise<boolean> {
  try {
    await change(cluster, "cancelTimer", { stream, id }, options);
    return true;
  } catch (error) {
    if (hasCode(error, "NOT_FOUND") && !options.signal?.aborted) return false;
    throw error;
  }
}

export async function* listTimers(
  cluster: Cluster,
  source: string | { prefix: string },
  { includeUnsure = false, signal }: ListTimersOptions,
): AsyncGenerator<Timer, void> {
  const request = { ...(typeof source === "string" ? { stream: source } : { prefix: source.prefix }), includeUnsure };
  let after = "";
  do {
    const page = await cluster.call("listTimers", { ...request, after }, { signal });
    yield* page.timers;
    after = page.next;
  } while (after);
}
