import type { Cluster } from "./cluster.js";
import { type Connection, historyIn, prepare } from "./connection.js";
import { fromCode, hasCode, LeaseLostError, TidelineError } from "./errors.js";
import type { LeaseRequest, Outcomes } from "./generated/tideline.js";
import { Keeper, Validity } from "./keeper.js";
import { Condition, now, pause, RETRY_PAUSE } from "./waiting.js";

/** A node's limits on a batch, and on its time. */
const MAX_BATCH = 1000;
const LONGEST_TRY = 30_000;
/** The pause after a failed try doubles up to this while they fail. It is at most a sixth of the TTL. */
const LONGEST_PAUSE = 1000;
/** A try joins the batch of another once this much of its own wait is over. So leases come to be renewed together. */
const READY_AFTER = 0.75;

/** A group's member, which is renewed by an Acknowledge that names no batch. */
interface MemberRequest {
  member: string;
  validity: BigInt64Array;
}

/** How far the renewing of one lease has got. */
export class Renewal {
  /** When the last try was sent, and on which connection. */
  sent = -Infinity;
  way?: Connection;
  /** The next try may be sent from the first of these times, and must be at the second. */
  ready = Infinity;
  due = Infinity;
  backoff = RETRY_PAUSE;

  constructor(
    readonly request: LeaseRequest | MemberRequest,
    readonly ttlMs: number,
    /** When the last acknowledged try, or the registration, was sent. */
    public renewed: number,
    readonly end: (why: unknown) => void,
  ) {}
}

/** Set for the client of the thread that renews another's leases. */
export interface Principal {
  mayRenew(lease: Renewal): boolean;
  hasRenewed(lease: Renewal): void;
}

/**
 * Renews all of a client's leases, in batches.
 *
 * A lease is renewed at the client's node after a third of its TTL. If that fails, or has no answer for a sixth,
 * further tries go to the standby and the client's node in turn. Each try runs on for half the TTL, and any answer
 * counts. So however long an outage lasts, a lease has about four tries under way at most, and no timer of its own.
 *
 * First tries go by RenewMany, which has only one answer. That waits for the slowest shard, so the node gets only
 * a tenth of the TTL. Further tries go by RenewPipeline, which answers each by itself.
 */
export class Renewals {
  readonly #cluster: Cluster;
  readonly #leases = new Set<Renewal>();
  readonly #woken = new Condition();
  #wakeAt = Infinity;
  /** The loop begins with the first lease. */
  #running = false;

  readonly keeper?: Keeper;

  constructor(
    cluster: Cluster,
    private readonly principal?: Principal,
  ) {
    this.#cluster = cluster;
    this.keeper = principal ? undefined : new Keeper(cluster.config);
    cluster.closed.addEventListener("abort", () => this.keeper?.close());
  }

  get hasLeases(): boolean {
    return this.#leases.size > 0;
  }

  /** Follows a timer of the event loop, which has come so long after the last. */
  noteTurn(ms: number): void {
    this.keeper?.noteTurn(ms, historyIn(this.#cluster.config.metadata), this.#cluster.names.members);
  }

  /** Has a lease's renewals name a new revision. It then ends if a recovery undoes that. */
  revise(lease: Renewal, revision: bigint): void {
    Object.assign(lease.request, { revision });
    if (this.#leases.has(lease)) this.keeper?.note(lease);
  }

  add(lease: Renewal): void {
    const { closed } = this.#cluster;
    if (closed.aborted) return lease.end(closed.reason);
    this.#leases.add(lease);
    this.keeper?.note(lease);
    this.#schedule(lease, lease.renewed, lease.ttlMs / 3);
    if (this.#running) return;
    this.#running = true;
    closed.addEventListener("abort", () => this.endAll(closed.reason));
    this.#run().catch(() => undefined); // It throws once the client is closed.
  }

  endAll(why: unknown): void {
    for (const lease of this.#leases) lease.end(why);
  }

  remove(lease: Renewal): void {
    this.#leases.delete(lease);
    this.keeper?.remove(lease);
  }

  #schedule(lease: Renewal, start: number, ms: number): void {
    lease.ready = start + READY_AFTER * ms;
    lease.due = start + ms;
    if (lease.due < this.#wakeAt) {
      this.#wakeAt = lease.due;
      this.#woken.notify();
    }
  }

  async #run(): Promise<never> {
    const { closed } = this.#cluster;
    for (;;) {
      this.#wakeAt = Infinity;
      for (const { due } of this.#leases) this.#wakeAt = Math.min(this.#wakeAt, due);
      const own = this.#cluster.node ?? this.#cluster.standby.connection;
      if (this.#wakeAt > now()) await this.#woken.wait(this.#wakeAt - now(), closed);
      else if (own) this.#sendReady(own, this.#cluster.standby.connection ?? own);
      else await pause(RETRY_PAUSE, closed);
    }
  }

  #sendReady(own: Connection, twin: Connection): void {
    const sent = now();
    const first: Renewal[] = [];
    const toOwn: Renewal[] = [];
    const toTwin: Renewal[] = [];
    for (const lease of this.#leases) {
      if (lease.ready > sent) continue;
      if (this.principal?.mayRenew(lease) === false) {
        this.#schedule(lease, sent, RETRY_PAUSE);
        continue;
      }
      const unanswered = lease.sent > lease.renewed;
      if (unanswered && lease.way === this.#cluster.standby.connection) this.#cluster.standby.doubt();
      lease.way = unanswered && lease.way !== twin ? twin : own;
      lease.sent = sent;
      this.#schedule(lease, sent, lease.ttlMs / 6);
      if ("member" in lease.request) void this.#acknowledge(lease.way, lease, lease.request, sent);
      else if (unanswered) (lease.way === own ? toOwn : toTwin).push(lease);
      else first.push(lease);
    }
    while (first.length > 0) void this.#try(own, first.splice(0, MAX_BATCH), sent, false);
    while (toOwn.length > 0) void this.#try(own, toOwn.splice(0, MAX_BATCH), sent, true);
    while (toTwin.length > 0) void this.#try(twin, toTwin.splice(0, MAX_BATCH), sent, true);
  }

  /** Any node passes it on to the member's. No failure is final, since the member may be between two calls. */
  async #acknowledge(
    node: Connection,
    lease: Renewal,
    { member, validity }: MemberRequest,
    sent: number,
  ): Promise<void> {
    try {
      const { validMs } = await node.unary(prepare("acknowledge", { member }), Math.min(lease.ttlMs / 2, LONGEST_TRY));
      new Validity(validity).extend(sent + validMs);
      this.#succeed(lease, sent);
    } catch {
      this.#fail(lease, sent, undefined, 1);
    }
  }

  async *#call(node: Connection, batch: Renewal[], again: boolean): AsyncGenerator<Outcomes, void> {
    const { closed } = this.#cluster;
    const leases = batch.map(({ request }) => request as LeaseRequest);
    const ttls = batch.map(({ ttlMs }) => ttlMs);
    // Answers that each take over half the TTL could not keep a lease.
    const timeoutMs = Math.floor(Math.min(Math.max(...ttls) / 2, LONGEST_TRY));
    if (again) return yield* node.stream(prepare("renewPipeline", { leases, timeoutMs }), timeoutMs, closed);
    const atNode = Math.floor(Math.min(Math.min(...ttls) / 10, LONGEST_TRY / 2));
    yield await node.unary(prepare("renewMany", { leases, timeoutMs: atNode }), timeoutMs, closed);
  }

  async #try(node: Connection, batch: Renewal[], sent: number, again: boolean): Promise<void> {
    const waiting = new Set(batch);
    const jitter = 0.5 + Math.random(); // One for the batch, so that its leases stay together.
    let why: unknown;
    try {
      for await (const { outcomes } of this.#call(node, batch, again)) {
        for (const { index, code, message } of outcomes) {
          const lease = batch[Number(index)];
          waiting.delete(lease);
          if (code) this.#fail(lease, sent, fromCode(code, message), jitter);
          else this.#succeed(lease, sent);
        }
      }
    } catch (error) {
      why = error;
    }
    for (const lease of waiting) this.#fail(lease, sent, why, jitter);
  }

  #succeed(lease: Renewal, sent: number): void {
    lease.renewed = Math.max(lease.renewed, sent);
    lease.backoff = RETRY_PAUSE;
    this.principal?.hasRenewed(lease);
    // A late answer brings no try forward.
    if (sent === lease.sent || sent + lease.ttlMs / 3 > lease.due) this.#schedule(lease, sent, lease.ttlMs / 3);
  }

  #fail(lease: Renewal, sent: number, why: unknown, jitter: number): void {
    if (hasCode(why, "NOT_FOUND", "ALREADY_EXISTS", "UNAUTHENTICATED", "PERMISSION_DENIED")) {
      const { code, message } = why as TidelineError;
      return lease.end(new LeaseLostError(code, message));
    }
    if (sent !== lease.sent) return; // An earlier try has had its successor.
    this.#schedule(lease, now(), Math.min(lease.backoff * jitter, lease.due - now()));
    lease.backoff = Math.min(2 * lease.backoff, LONGEST_PAUSE);
  }
}
