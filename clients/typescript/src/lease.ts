import { createHash } from "node:crypto";
import { setMaxListeners } from "node:events";
import { isDeepStrictEqual } from "node:util";

import { type CallOptions, type Cluster, SPARE_LIFE } from "./cluster.js";
import { type Call, prepare } from "./connection.js";
import { ConflictError, hasCode, lastAnswer, LeaseLostError, TidelineError } from "./errors.js";
import { type FencingToken, Registration, WriteResponse } from "./generated/tideline.js";
import { Condition, now, onAbort, pause, RETRY_PAUSE } from "./waiting.js";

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
  #registration: Registration;
  /** When the last acknowledged renewal, or the registration, was sent. */
  #renewed: number;
  #updating: Promise<unknown> = Promise.resolve();

  /** @internal */
  constructor(cluster: Cluster, registration: Registration, write: WriteResponse, sent: number) {
    this.write = write;
    this.#cluster = cluster;
    this.#registration = registration;
    this.#renewed = sent;
    setMaxListeners(0, this.signal);
    const end = (why: unknown) => this.#life.abort(why);
    void this.#keep()
      .catch(end)
      .finally(onAbort([cluster.closed], end));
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
    return this.signal.aborted ? 0 : Math.max(this.#renewed + this.#registration.ttlMs - now(), 0);
  }

  /** Aborts when the lease has ended for good. To come back, register again. */
  get signal(): AbortSignal {
    return this.#life.signal;
  }

  async #keep(): Promise<never> {
    const renewal = prepare("renew", this.#registration);
    for (;;) {
      await new Condition().wait(this.#renewed + this.#registration.ttlMs / 3 - now(), this.signal);
      for (let tries = 0; !(await this.#renew(renewal, tries)); tries++) await pause(RETRY_PAUSE, this.signal);
    }
  }

  /** Each try after the first goes to another node, however well the client's own looks. */
  async #renew(renewal: Call<unknown>, tries: number): Promise<boolean> {
    const cluster = this.#cluster;
    const laps = Math.floor(tries / cluster.config.addrs.length);
    const sent = now();
    const deadline = sent + Math.min((this.#registration.ttlMs / 6) * Math.min(1 + laps / 2, 3), SPARE_LIFE);
    try {
      const node = tries === 0 ? await cluster.current(deadline) : cluster.spare(cluster.addrAfter(tries));
      await node.unary(renewal, deadline - now(), this.signal);
    } catch (error) {
      if (!hasCode(error, "NOT_FOUND", "ALREADY_EXISTS", "UNAUTHENTICATED", "PERMISSION_DENIED")) return false;
      const { code, message } = error as TidelineError;
      throw new LeaseLostError(code, message);
    }
    this.#renewed = sent;
    return true;
  }

  /** Changes what the registry says about the instance. What is left out stays as it is. */
  update(changes: Description): Promise<void> {
    const done = this.#updating.then(() => this.#update(changes));
    this.#updating = done.catch(() => undefined);
    return done;
  }

  async #update(changes: Description): Promise<void> {
    const old = this.#registration;
    const describe = ({ endpoint = old.endpoint, meta = old.meta, draining = old.draining }: Description) => ({
      endpoint,
      meta: { ...meta },
      draining,
    });
    const registration = { ...old, ...describe(changes) };
    const policy = { deadline: this.#cluster.deadline(), inDoubt: "repeat" } as const;
    for (;;) {
      try {
        registration.revision = (await this.#cluster.call("update", { registration }, policy)).revision;
        break;
      } catch (error) {
        // The conflict is with an update whose answer was lost: this one, or an earlier one.
        const answer = lastAnswer(error);
        if (!(answer instanceof ConflictError && answer.found)) throw error;
        registration.revision = answer.found.revision;
        const present = answer.found.registration;
        if (present && isDeepStrictEqual(describe(present), describe(registration))) break;
      }
    }
    this.#registration = registration;
  }

  /** Stops renewing, and leaves the instance to expire. */
  abandon(): void {
    this.#life.abort(new LeaseLostError("CANCELLED", "the holder has ended the lease"));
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
