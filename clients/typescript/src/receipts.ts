import type {
  AcknowledgeRequest_Failure as Failure,
  Batch,
  ConsumeRequest_Acknowledged as Acknowledged,
  ConsumeRequest_Resume as Resume,
} from "./generated/tideline.js";

/** Bounds the receipts of acknowledged batches. That is thousands of streams, and the older ones have been saved. */
const MAX_BYTES = 512 << 10;

export interface Outcomes {
  ids: bigint[];
  failures: Failure[];
}

interface Held {
  receipt: Buffer;
  events: number;
  handled: number;
  /** As it was reported, if the next event has failed. */
  failure?: Failure;
  stream: string | number;
  /** A later batch with the same key makes this one's receipt needless. */
  key: string | number | bigint;
}

function sizeOf(done?: Acknowledged): number {
  return (done?.receipt.length ?? 0) + Buffer.byteLength(done?.failure?.error ?? "");
}

/** What a member has to tell its node of its batches, and what another node needs to take it over. */
export class Receipts {
  /** Batches that no Acknowledge is known to have named, and the outcomes of those that are over. */
  readonly #inHand = new Map<bigint, Held>();
  readonly #byStream = new Map<string | number, bigint>();
  readonly #outcomes: Outcomes = { ids: [], failures: [] };
  /** The oldest comes first. */
  readonly #acknowledged = new Map<string | number | bigint, Acknowledged>();
  #bytes = 0;

  constructor(private readonly maxBatches: number) {}

  /** Whether no node would take the member over with another batch. Only lost answers can lead to that. */
  get isFull(): boolean {
    return this.#inHand.size >= 2 * this.maxBatches;
  }

  take({ id, receipt, events, wasParked }: Batch): void {
    const stream = events[0].stream || events[0].shard;
    // The stream's last batch has been acknowledged, though the answer to that may be lost.
    const last = this.#byStream.get(stream);
    if (last !== undefined) this.#keep(last);
    this.#byStream.set(stream, id);
    // The copy keeps the batch's payloads from staying in memory.
    const copy = Buffer.from(receipt);
    this.#inHand.set(id, { receipt: copy, events: events.length, handled: 0, stream, key: wasParked ? id : stream });
  }

  /** Notes how far a batch has got. */
  finish(rest: Failure): void {
    const held = this.#inHand.get(rest.id);
    if (held) held.handled = rest.handled;
    if (held && !rest.interrupted) held.failure = rest;
    if (rest.handled === held?.events) this.#outcomes.ids.push(rest.id);
    else this.#outcomes.failures.push(rest);
  }

  hasOutcomes(): boolean {
    return this.#outcomes.ids.length + this.#outcomes.failures.length > 0;
  }

  toAcknowledge(): Outcomes {
    return { ids: [...this.#outcomes.ids], failures: [...this.#outcomes.failures] };
  }

  /** Notes that a node has taken what `toAcknowledge` last returned. */
  acknowledged({ ids, failures }: Outcomes): void {
    this.#outcomes.ids.splice(0, ids.length);
    this.#outcomes.failures.splice(0, failures.length);
    for (const id of ids) this.#keep(id);
    for (const { id } of failures) this.#keep(id);
    for (const key of this.#acknowledged.keys()) {
      if (this.#bytes <= MAX_BYTES) break;
      this.#forget(key);
    }
  }

  toResume(): Pick<Resume, "inHand" | "acknowledged"> {
    const acknowledged = [...this.#acknowledged.values()];
    return { inHand: [...this.#inHand.values()].map(({ receipt }) => receipt), acknowledged };
  }

  #keep(id: bigint): void {
    const held = this.#inHand.get(id);
    if (!held) return;
    this.#inHand.delete(id);
    this.#byStream.delete(held.stream);
    const { receipt, handled, failure } = held;
    if ((handled === 0 && !failure) || receipt.length === 0) return;
    // A batch that has failed at once must not replace the last one of which something was handled. No name has a space.
    const failedKey = `failed ${typeof held.key} ${held.key}`;
    const key = handled > 0 ? held.key : failedKey;
    this.#forget(failedKey);
    this.#forget(key);
    this.#acknowledged.set(key, { receipt, handled, failure });
    this.#bytes += sizeOf(this.#acknowledged.get(key));
  }

  #forget(key: string | number | bigint): void {
    this.#bytes -= sizeOf(this.#acknowledged.get(key));
    this.#acknowledged.delete(key);
  }
}
