import type { Cluster } from "./cluster.js";
import { Connection, prepare } from "./connection.js";
import { Condition, jittered, now, onAbort } from "./waiting.js";

/** How often a twin that seems well is asked whether it is. */
const CHECK_EVERY = 2000;
/** The pause after a dial, which doubles while no twin lasts. The address may have only one node behind it. */
const SHORTEST_REST = 20;
const LONGEST_REST = 10_000;
/** How long a node has to answer. That grows by the first with each such dial, since the link may be slow. */
const SHORTEST_PATIENCE = 1000;
const LONGEST_PATIENCE = 10_000;

/**
 * A standing connection to another node than the client's, so that no work has to wait for a dial.
 * Behind a balancer, a dial may reach a frozen node again and again until the balancer notices.
 */
export abstract class Twin {
  connection?: Connection;
  /** Whether it has answered its last check, from another node. */
  protected isGood = false;
  readonly #woken = new Condition();
  #doubted = false;
  #moved = false;
  /** How far the next address to dial is after the client's. That itself comes last, and may be a balancer's. */
  #steps = 1;

  constructor(protected readonly cluster: Cluster) {}

  /** Is told of a connection that has been found good, or of none before that is given up. */
  protected abstract checked(twin: Connection | undefined): void;

  /** Follows a move of the client. */
  review(): void {
    this.#moved = true;
    this.#steps = 1;
    this.#woken.notify();
  }

  /** Asks for another, since a node that answers may still be unable to reach a lease's shard. */
  doubt(): void {
    this.#doubted = true;
    this.#woken.notify();
  }

  /** It throws once the client is closed. */
  protected async keep(): Promise<never> {
    const { closed } = this.cluster;
    onAbort([closed], () => this.connection?.close());
    let rest = SHORTEST_REST;
    let patience = SHORTEST_PATIENCE;
    for (;;) {
      const twin = this.connection;
      this.#moved = false;
      const answers = twin !== undefined && (await this.#answers(twin, patience));
      closed.throwIfAborted();
      if (twin !== this.connection) continue;
      this.isGood = answers && this.#isApart(twin);
      if (this.isGood && !this.#doubted) {
        this.checked(twin);
        if (!this.#moved) await this.#woken.wait(CHECK_EVERY, closed);
        if (this.#doubted) continue;
        rest = SHORTEST_REST;
        patience = SHORTEST_PATIENCE;
      } else {
        await this.#replace(patience, !answers);
        const rested = now() + jittered(rest);
        while (!this.#moved && now() < rested) await this.#woken.wait(rested - now(), closed);
        rest = Math.min(2 * rest, LONGEST_REST);
        patience = Math.min(patience + SHORTEST_PATIENCE, LONGEST_PATIENCE);
      }
    }
  }

  /** Dials the next address. The old twin stays unless the new one is better. */
  async #replace(patience: number, anyWillDo: boolean): Promise<void> {
    const cluster = this.cluster;
    const next = new Connection(cluster.addrAfter(this.#steps++), cluster.config);
    const answers = await this.#answers(next, patience);
    if (cluster.closed.aborted) return next.close();
    if (!(answers && this.#isApart(next))) cluster.names.refresh(next.addr);
    if (!(answers && (anyWillDo || this.#isApart(next)))) return next.close();
    this.checked(undefined);
    this.connection?.closeWhenIdle(); // Its slow renewals still count.
    this.connection = next;
    this.isGood = this.#isApart(next);
    this.#doubted = false;
  }

  /** Sends an empty batch, whose answer names the node. gRPC may have connected anew since the last. */
  async #answers(node: Connection, timeoutMs: number): Promise<boolean> {
    try {
      const [first] = await node.pages(prepare("renewPipeline", {}), timeoutMs, this.cluster.closed);
      node.name = first.node;
      return !first.cutOff;
    } catch {
      return false;
    }
  }

  /** Whether a connection has reached another node than the client's, as far as can be told. */
  #isApart(node: Connection): boolean {
    const own = this.cluster.node;
    if (own?.name && node.name) return own.name !== node.name;
    return own?.addr !== node.addr || this.cluster.names.addresses.length === 1;
  }
}
