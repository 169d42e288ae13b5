import { now } from "./waiting.js";

/** How many milliseconds a node's clock may gain on this process's in one. */
const DRIFT = 0.001;

/** Tells a node's time of day from one connection's pulses. Make it before dialling. It takes times of `now`. */
export class NodeClock {
  readonly #dialled = now();
  readonly #ownOrigin = Date.now() - this.#dialled;
  #heard = this.#dialled;
  /** The node's time of day when `now()` was 0, or earlier by at most #error. */
  #origin = -Infinity;
  #error = Infinity;

  hear(unixMs: bigint): void {
    this.#heard = now();
    this.#origin = Math.max(this.#origin, Number(unixMs) - this.#heard); // The quickest pulse says it best.
    // None can have been sent before the dial, and its time is rounded down.
    this.#error = Math.min(this.#error, this.#heard - this.#dialled + 1);
  }

  earliest(moment: number): bigint {
    return BigInt(Math.floor(this.#origin + moment));
  }

  latest(moment: number): bigint {
    const asleep = Math.max(Date.now() - now() - this.#ownOrigin, 0); // `now` stops with its machine.
    const drift = Math.abs(moment - this.#heard) * DRIFT;
    return BigInt(Math.ceil(this.#origin + moment + asleep + this.#error + drift));
  }
}
