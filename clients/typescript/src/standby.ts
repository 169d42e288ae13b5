import { Connection, prepare } from "./connection.js";
import { hasCode } from "./errors.js";
import { Twin } from "./twin.js";

/** How long another node has to say whether it has fewer callers. */
const LOOK_PATIENCE = 1000;
/** How long the writes that are under way get at a node that the client has left, if that is silent and if it is well. */
const SILENT_GRACE = 400;
const CROWDED_GRACE = 10_000;

/** The node that the client goes to next. It says when the client's own has fallen silent, long before the pulse would. */
export class Standby extends Twin {
  #started = false;
  /** The call of Standby, and the two connections that it is about. */
  #listening?: { twin: Connection; own: Connection; call: AbortController };
  #looking = false;
  /** The connection to a node that has fewer callers, while the client is on its way there. */
  #roomier?: Connection;

  /** A client that seldom calls has no standby, since it would seldom gain by the connection. */
  start(): void {
    if (this.#started || !this.cluster.addr) return;
    this.#started = true;
    this.keep().catch(() => undefined); // It throws once the client is closed.
  }

  /** Gives the client its next connection, if there is one. */
  take(): Connection | undefined {
    this.checked(undefined);
    const roomier = this.#roomier;
    this.#roomier = undefined;
    if (roomier || !this.isGood) return roomier;
    const taken = this.connection;
    this.connection = undefined;
    return taken;
  }

  protected override checked(twin: Connection | undefined): void {
    const own = this.cluster.node;
    if (this.#listening?.twin === twin && this.#listening?.own === own) return;
    this.#listening?.call.abort();
    this.#listening = twin && own?.name ? { twin, own, call: new AbortController() } : undefined;
    if (this.#listening) void this.#listen(this.#listening.twin, this.#listening.own, this.#listening.call.signal);
  }

  async #listen(twin: Connection, own: Connection, signal: AbortSignal): Promise<void> {
    try {
      for await (const { takeOver } of twin.stream(prepare("standby", { node: own.name }), Infinity, signal)) {
        if (!takeOver || own !== this.cluster.node || !this.cluster.isSettled) continue;
        this.cluster.leave("is silent to other nodes", SILENT_GRACE);
        for (const tell of this.cluster.onSilence) tell(own.name);
      }
    } catch (error) {
      if (hasCode(error, "UNIMPLEMENTED")) return;
    }
    if (!signal.aborted) this.#listening = undefined; // The next check calls again.
  }

  /** Moves the client to some other node, if that has far fewer callers. */
  async lookAround(own: Connection, callers: number): Promise<void> {
    if (this.#looking) return;
    this.#looking = true;
    const { names, config, closed } = this.cluster;
    names.refresh(own.addr); // It may have a new node by now.
    const steps = 1 + Math.floor(Math.random() * (names.addresses.length - 1));
    const other = new Connection(this.cluster.addrAfter(steps), config);
    const answers = other.stream(prepare("standby", { node: own.name, callers }), LOOK_PATIENCE, closed);
    const first = await answers.next().catch(() => undefined);
    await answers.return();
    this.#looking = false;
    if (!first?.value?.takeOver || own !== this.cluster.node || closed.aborted) return other.close();
    this.#roomier = other;
    this.cluster.leave("has over its share of callers", CROWDED_GRACE);
  }
}
