import { createHash } from "node:crypto";
import { setMaxListeners } from "node:events";

import type { CallOptions, Cluster } from "./cluster.js";
import { asLoss, ConflictError, hasCode, lastAnswer, LeaseLostError, UnknownOutcomeError } from "./errors.js";
import { type FencingToken, LeaseRequest, Registration, WriteResponse } from "./generated/tideline.js";
import { Renewal } from "./renewals.js";
import { now } from "./waiting.js";

export const DEFAULT_TTL = 10_000;
const MAX_NAME_BYTES = 255;

/** What the registry says about an instance. */
export interface Description {
  /** Usually HOST:PORT. */
  endpoint?: string;
  meta?: Record<string, string>;
  /** Asks callers to start nothing new at this instance. */
  draining?: boolean;
}

export interface RegisterOptions extends Description, CallOptions {
  /** How long the instance outlives its last renewal, from 1 s to 24 h. The default is 10 s. */
  ttlMs?: number;
  /** How long it then stays unheard before it expires. By default the cluster decides. */
  lingerMs?: number;
  /** Throw ConflictError if the instance is live, instead of replacing it. */
  ifAbsent?: boolean;
}

export async function register(
  cluster: Cluster,
  service: string,
  instance: string,
  options: RegisterOptions,
): Promise<Lease> {
  const { signal, ifAbsent } = options;
  const registration = Registration.create({ ...options, service, instance, ttlMs: options.ttlMs || DEFAULT_TTL });
  const policy = { signal, deadline: cluster.deadline(), inDoubt: "repeat" } as const;
  let seen: bigint | undefined;
  // The request names the incarnation that it replaces, so it can't end a later one if it arrives late.
  for (let replaces = ifAbsent ? undefined : 0n; ;) {
    const sent = now();
    try {
      const request = { registration, ifAbsent, replaces, seen, idempotencyKey: crypto.randomUUID() };
      const { incarnation, write } = await cluster.call("register", request, policy);
      return new Lease(
        cluster,
        { ...registration, incarnation, revision: incarnation },
        WriteResponse.create(write),
        sent,
      );
    } catch (error) {
      const answer = lastAnswer(error);
      if (!(answer instanceof ConflictError)) throw error;
      if (ifAbsent) throw answer; // A conflict speaks for every try with the key.
      replaces = answer.found?.incarnation ?? 0n;
      if (answer.found?.seen) seen = answer.found.seen; // Nor can it then undo a later update.
    }
  }
}

/** A registration that renews itself, through any failover, until it ends. */
export class Lease implements AsyncDisposable {
  /** Where the registration is in the log. A watch of the service can go on from its cursor. */
  readonly write: WriteResponse;
  readonly #cluster: Cluster;
  readonly #life = new AbortController();
  /** As it was last acknowledged, and as it was last sent in an update that may have been stored. */
  #registration: Registration;
  #asked: Registration;
  readonly #renewal: Renewal;
  #updating: Promise<unknown> = Promise.resolve();

  /** @internal */
  constructor(cluster: Cluster, registration: Registration, write: WriteResponse, sent: number) {
    this.write = write;
    this.#cluster = cluster;
    this.#registration = this.#asked = registration;
    setMaxListeners(0, this.signal);
    this.#renewal = new Renewal(LeaseRequest.create(registration), registration.ttlMs, sent, (why) => this.#end(why));
    cluster.renewals.add(this.#renewal);
  }

  /** Rises with every registration of this name. */
  get incarnation(): bigint {
    return this.#registration.incarnation;
  }

  /** The incarnation as a fencing token, for appends and values. */
  get fence(): FencingToken {
    const name = `${this.#registration.service}/${this.#registration.instance}`;
    const lock = Buffer.byteLength(name) > MAX_NAME_BYTES ? createHash("sha256").update(name).digest("hex") : name;
    return { lock, token: this.incarnation };
  }

  /**
   * For how much longer the lease is sure to be held. At 0 it is at risk, and a holder that must be
   * the only one should stop. Renewing goes on, so it may rise again. It is right even just after a pause.
   */
  get remainingMs(): number {
    return this.signal.aborted ? 0 : Math.max(this.#renewal.renewed + this.#renewal.ttlMs - now(), 0);
  }

  /** Aborts when the lease has ended for good. To come back, register again. */
  get signal(): AbortSignal {
    return this.#life.signal;
  }

  #end(why: unknown): void {
    this.#cluster.renewals.remove(this.#renewal);
    this.#life.abort(asLoss(why));
  }

  /** Changes what the registry says about the instance. What is left out stays as it is. It is safe to repeat. */
  update({ endpoint, meta, draining }: Description): Promise<void> {
    const changes = { endpoint, meta: meta && { ...meta }, draining };
    const done = this.#updating.then(() => this.#update(changes));
    this.#updating = done.catch(() => undefined);
    return done;
  }

  async #update(changes: Description): Promise<void> {
    const deadline = this.#cluster.deadline();
    for (let base = this.#registration; ;) {
      const { endpoint = base.endpoint, meta = base.meta, draining = base.draining } = changes;
      const registration = { ...this.#registration, endpoint, meta, draining, revision: base.revision };
      try {
        const { revision } = await this.#cluster.call("update", { registration }, { deadline, inDoubt: "repeat" });
        this.#registration = this.#asked = { ...registration, revision };
        this.#cluster.renewals.revise(this.#renewal, revision);
        return;
      } catch (error) {
        // A conflict after a try whose answer was lost leaves the outcome unknown: an equal state may be another's.
        if (error instanceof UnknownOutcomeError) this.#asked = registration;
        if (!(error instanceof ConflictError && error.found)) throw error;
        const { revision, registration: stored = await this.#lookUp(deadline) } = error.found;
        base = stored ?? { ...this.#asked, revision };
        // An operator's drain hides what the holder has said.
        if (base.drained) base.draining = this.#asked.draining;
      }
    }
  }

  /** Fetches a registration that is too large for a conflict, if it is live and the token may read it. */
  async #lookUp(deadline: number): Promise<Registration | undefined> {
    const { service, instance } = this.#registration;
    try {
      const pages = await this.#cluster.gather("discoverPages", { service, includeUnheard: true }, { deadline });
      return pages.flatMap((page) => page.instances).find((one) => one.instance === instance);
    } catch (error) {
      if (!hasCode(error, "PERMISSION_DENIED")) throw error;
      return undefined;
    }
  }

  /** Stops renewing, and leaves the instance to expire. */
  abandon(): void {
    this.#end(new LeaseLostError("CANCELLED", "the holder has ended the lease"));
  }

  /** Ends the lease and removes the instance, unless it is gone. If this fails, it still goes after its TTL. */
  async deregister(): Promise<void> {
    this.abandon();
    try {
      await this.#cluster.call("deregister", this.#registration, { inDoubt: "repeat" });
    } catch (error) {
      if (!hasCode(lastAnswer(error), "NOT_FOUND", "ALREADY_EXISTS")) throw error;
    }
  }

  /** Deregisters, and ignores a failure. */
  async [Symbol.asyncDispose](): Promise<void> {
    await this.deregister().catch(() => undefined);
  }
}
