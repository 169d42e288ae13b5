import type { Cluster } from "./cluster.js";
import { invalid } from "./config.js";
import type { Connection, Request } from "./connection.js";
import { hasCode, isTransient, RefusedError, TidelineError } from "./errors.js";
import type { Event, Registration } from "./generated/tideline.js";
import { now, onAbort, pause, RETRY_PAUSE, Watchdog } from "./waiting.js";

/** A watch hears something every 2 s. The limit doubles while no node does better, as behind a crowd of new watches. */
const SHORTEST_SILENCE = 5000;
const LONGEST_SILENCE = 40_000;
/** A call whose answer takes longer is behind, and its watches' silence says nothing of the node. */
const PROMPT_ANSWER = 1000;
/** The bound that `asOfMs` gives loosens by 0.6 s in this long, so a watch that uses it then calls again. */
const LONGEST_DATED_CALL = 600_000;

/** Whether a stream that has failed should be opened again. A full node may end one that has begun. */
export function mayResume(error: unknown, begun: boolean): boolean {
  return isTransient(error) || hasCode(error, "DATA_LOSS") || (begun && hasCode(error, "RESOURCE_EXHAUSTED"));
}

export function watch(cluster: Cluster, request: Request<"watch">, signal?: AbortSignal): AsyncGenerator<Event, never> {
  const { stream, streams, after, since } = request;
  if (!after && /^\s*now\s*$/i.test(since ?? "")) {
    throw invalid(
      `a watch can't start since "now", since this call returns before a node can fix that moment: ` +
        `leave out since, and await the first event, or use "0s" to start just before this call`,
    );
  }
  const isFixed = after || since === "oldest" || since?.includes(":"); // Only a time of day has a colon.
  if (isFixed || (stream ?? streams) === undefined) return follow(cluster, request, now(), signal);
  const started = startAtOnce(cluster, request, signal);
  void started.next();
  return started;
}

/**
 * Has a node fix where a watch starts, and keeps back the client's appends to its streams until then.
 * `watch` runs it up to its first yield, which is no event. So it starts, and can be closed, before any is asked for.
 */
async function* startAtOnce(
  cluster: Cluster,
  request: Request<"watch">,
  signal?: AbortSignal,
): AsyncGenerator<Event, never> {
  const { stream, streams } = request;
  const release = cluster.producer.hold((name) => (streams === undefined ? name === stream : name.startsWith(streams)));
  const wanted = new AbortController();
  const unhook = onAbort([signal], (why) => wanted.abort(why));
  const events = follow(cluster, request, now(), wanted.signal);
  const first = events.next();
  first.then(release, release);
  try {
    yield undefined as never;
    const { value } = await first;
    signal?.throwIfAborted();
    yield value;
    return yield* events;
  } finally {
    unhook();
    wanted.abort();
    await events.return(undefined as never);
  }
}

/** Yields each event once and in order, through any number of calls. `onCall` gets the time of each. */
async function* follow(
  cluster: Cluster,
  request: Request<"watch">,
  asked: number,
  signal?: AbortSignal,
  onCall?: (at: number) => void,
): AsyncGenerator<Event, never> {
  let after: string | undefined = request.after;
  for (let begun = false, silences = 0; ;) {
    const deadline = begun ? Infinity : cluster.deadline();
    if (silences === 0) await cluster.current(deadline, signal); // So that no turn is spent on waiting for a node.
    const started = await cluster.starting.enter(signal, cluster.closed);
    // A node that has a pulse may still be unable to hear the watched shards.
    const detour = silences > 0 ? cluster.detours.take(silences) : undefined;
    const connection: Connection = detour?.connection ?? (await cluster.current(deadline, signal));
    cluster.standby.start();
    const call = new AbortController();
    const unhook = onAbort([signal, cluster.closed], (why) => call.abort(why));
    const silent = new TidelineError("UNAVAILABLE", "the watch is silent");
    const silence = Math.min(SHORTEST_SILENCE * 2 ** silences, LONGEST_SILENCE);
    let heard = 0;
    const watchdog = new Watchdog(silence, () => {
      const before = heard;
      watchdog.suspend();
      void connection.areWatchesBehind(cluster.allow(PROMPT_ANSWER)).then((isBehind) => {
        if (heard !== before) return;
        if (isBehind) watchdog.heard();
        else call.abort(silent);
      });
    });
    call.signal.addEventListener("abort", () => watchdog.stop()); // The caller may never ask for another event.
    let hasMoved: boolean;
    try {
      const pages: Event[] = [];
      const called = now();
      onCall?.(called);
      const dated = { ...request, after, pages: true, waiting: true, ...cluster.date(asked) };
      for await (const part of connection.watch(dated, call.signal)) {
        watchdog.heard();
        heard++;
        if (detour) detour.heard = now();
        const events = wholeEvents(part, pages);
        if (events.length === 0) continue;
        started();
        [begun, silences] = [true, 0];
        watchdog.suspend();
        for (const event of events) {
          const nextSlice = cluster.timeSlice.check();
          if (nextSlice) await nextSlice;
          call.signal.throwIfAborted();
          after = event.cursor || after;
          yield event;
        }
        if (onCall && events.at(-1)?.type === "PROGRESS" && now() - called > LONGEST_DATED_CALL) break;
        watchdog.heard();
      }
    } catch (error) {
      if (hasCode(error, "DATA_LOSS")) throw new RefusedError("DATA_LOSS", (error as TidelineError).message);
      if (!mayResume(error, begun)) throw error;
      if (error === silent) detour?.doubt(silence);
      silences = error === silent || detour?.isSilent ? silences + 1 : 0;
    } finally {
      hasMoved = !connection.isOpen;
      started();
      watchdog.stop();
      unhook();
      detour?.leave();
    }
    if (!hasMoved) await pause(RETRY_PAUSE, signal, cluster.closed);
  }
}

/** Leaves out what is no event, and puts the pages of each snapshot together. `pages` keeps those of an unfinished one. */
function wholeEvents(part: Event[], pages: Event[]): Event[] {
  const events: Event[] = [];
  for (const event of part) {
    if (event.type === "WAITING") continue; // It keeps its place in the node's line.
    if (event.type === "PAGE") {
      pages.push(event);
      continue;
    }
    if (event.type === "SNAPSHOT" || event.type === "RESYNC") {
      const whole = [...pages.splice(0), event];
      event.instances = whole.flatMap((page) => page.instances);
      event.values = whole.flatMap((page) => page.values);
    }
    events.push(event);
  }
  return events;
}

/** A list that a watch has yielded. */
export type WatchedList<T> = T[] & {
  /** How old it may be just now. It is kept low while you wait for the watch's next list. */
  readonly stalenessMs: number;
};

/** The property is not enumerable, so the list still equals a plain one. */
function watched<T>(list: T[], freshness: { asOf: number }): WatchedList<T> {
  const get = () => Math.max(now() - freshness.asOf, 0);
  return Object.defineProperty(list, "stalenessMs", { get }) as WatchedList<T>;
}

/** Yields a view of all of a service's instances, the unheard included, now and after each change. */
export async function* watchRegistrations<T>(
  cluster: Cluster,
  request: Request<"watch">,
  view: (all: Registration[]) => T[],
  signal?: AbortSignal,
): AsyncGenerator<WatchedList<T>, void> {
  const instances = new Map<string, Registration>();
  let [called, freshness] = [0, { asOf: -Infinity }];
  const events = follow(cluster, request, now(), signal, (at) => (called = at));
  for await (const { type, registration, instances: listed, asOfMs } of events) {
    let { asOf } = freshness;
    if (type === "PROGRESS") freshness.asOf = Math.max(asOf, called + Number(asOfMs));
    if (type === "SNAPSHOT" || type === "RESYNC") {
      asOf = called + Number(asOfMs);
      instances.clear();
      for (const one of listed) instances.set(one.instance, one);
    } else if (!registration) continue;
    else if (type === "REGISTERED" || type === "UPDATED") instances.set(registration.instance, registration);
    else instances.delete(registration.instance);
    freshness = { asOf }; // The last list only ages from now on.
    yield watched(view([...instances.values()]), freshness);
  }
}

/** Those of one service's instances that a look-up would list: the heard, and some unheard while they are over half. */
export function offered(service: Registration[]): Registration[] {
  const heard = service.filter((one) => !one.unheard);
  const spares = service.filter((one) => one.unheard && !one.draining && !one.lock);
  spares.sort((a, b) => Number(b.markedAt - a.markedAt));
  const serving = heard.filter((one) => !one.draining).length;
  const usualSize = spares.reduce((most, one) => Math.max(most, one.heardAmong), 1);
  return heard.concat(spares.slice(0, Math.max(Math.min(usualSize, serving + spares.length) - 2 * serving, 0)));
}
