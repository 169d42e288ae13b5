import type { Cluster } from "./cluster.js";
import { Connection } from "./connection.js";
import { now } from "./waiting.js";

/** How long an unused detour is kept. Watches that fail one after another would otherwise each dial and close one. */
const LINGER = 2000;

export class Detour {
  /** When it was dialled, or last had an answer for any watch. */
  heard = now();
  left = 0;
  watches = 0;
  /** Set if it has been closed for its silence. */
  isSilent = false;

  constructor(readonly connection: Connection) {}

  /** Follows a watch's silence. If no other has heard anything either, the connection itself may be dead. */
  doubt(silence: number): void {
    if (now() - this.heard < silence) return;
    this.isSilent = true;
    this.connection.close(`${this.connection.addr.toString()} is silent`);
  }

  leave(): void {
    this.watches--;
    this.left = now();
  }
}

/** Connections to other nodes, for watches that hear nothing at the client's own. All watches share one to each. */
export class Detours {
  /** By how many steps the address was after the client's. */
  readonly #detours = new Map<number, Detour>();

  constructor(private readonly cluster: Cluster) {}

  /** The watch must `leave` it. */
  take(silences: number): Detour {
    const { cluster } = this;
    cluster.closed.throwIfAborted();
    const steps = silences % Math.max(cluster.names.addresses.length, 3); // One address may stand for several nodes.
    let detour = this.#detours.get(steps);
    if (!detour?.connection.isOpen) {
      detour = new Detour(new Connection(cluster.addrAfter(steps), cluster.config));
      this.#detours.set(steps, detour);
    }
    detour.watches++;
    return detour;
  }

  /** Closes those that are unused, or all once the client is closed. */
  sweep(): void {
    for (const [steps, detour] of this.#detours) {
      if (!this.cluster.closed.aborted && (detour.watches > 0 || now() - detour.left < LINGER)) continue;
      this.#detours.delete(steps);
      detour.connection.close();
    }
  }
}
