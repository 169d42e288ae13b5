import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";

import { type Config, invalid } from "./config.js";
import { fromCode, RefusedError, TidelineError, UnknownOutcomeError } from "./errors.js";
import { AppendManyRequest, AppendRequest, type Outcomes, type WriteResponse } from "./generated/tideline.js";
import { Condition, now } from "./waiting.js";

/** How far a new sequence may be above the floor. Further ahead, a shard might forget an append that is resent. */
const SEQUENCE_WINDOW = 2048;
/** How many appends a call begins with, if the last was short. Each outcome adds one. */
const FIRST_WINDOW = 64;
/** A message takes no more appends at this size. Several fit in the window, so that both ends work at once. */
const MESSAGE_APPENDS = 256;
/** A field takes two bytes or more, so this keeps a message under a node's limit of 32,768 fields. */
const MESSAGE_BYTES = 48 << 10;
/** A message of this size is worth a packet of its own, so the next needn't keep to the node's spacing. */
const FULL_MESSAGE_BYTES = 16 << 10;
/** How far apart the deadlines in one message may be. All get the earliest. */
const MESSAGE_SPREAD = 1000;
/** A node refuses an append that is a little over its limits. One far over them would end the whole call. */
const MAX_EVENTS = 1000;
const MAX_HEADERS = 64;
const MAX_APPEND_BYTES = 5 << 20;
/** About what a pending append takes in memory, besides its encoding. */
const APPEND_OVERHEAD = 256;
/** How long after its deadline a sent append still waits, since the node's own outcome may be a clear refusal. */
const GRACE = 500;

const APPENDS_FIELD = 1;
const SEQUENCE_FIELD = 80;

interface Append {
  stream: string;
  /** The encoded AppendRequest, without its sequence. */
  body: Uint8Array;
  deadline: number;
  /** These two are set when it is first sent, and never change. */
  sequence: number;
  mark: Buffer | undefined;
  resolve(write: WriteResponse): void;
  reject(error: TidelineError): void;
}

/** Says whether a watch that has yet to start is of a stream. */
type Hold = (stream: string) => boolean;

/**
 * Holds appends until they have an outcome, through any number of AppendPipeline calls.
 * It follows PRODUCERS in `api/tideline.proto`, so each is stored at most once, and in order within its stream.
 */
export class Producer {
  readonly #config: Config;
  readonly #name = crypto.randomUUID();
  #sequence = 0;
  #mark?: Buffer;
  #pendingBytes = 0;
  readonly #holds = new Set<Hold>();
  readonly #released = new Condition();
  /** The appends that wait for holds, oldest first. */
  readonly #held = new Map<Append, Hold[]>();
  #unsent: Append[] = [];
  /** The present call's appends that have no outcome, by their index in it, oldest first. */
  readonly #sent = new Map<number, Append>();
  #nextIndex = 0;
  /** Up to two streams of the present call's appends whose time has run out. One may be why the call ends. */
  readonly #overdue = new Set<string>();
  #send?: (message: Buffer) => void;
  #callBegan = 0;
  #flushing = false;
  /** The milliseconds that the node wants between small messages. It is 0 unless packets or CPU are scarce. */
  #spacing = 0;
  /** The bound on `#sent`, and what it was when the call began. */
  #window = SEQUENCE_WINDOW;
  #firstWindow = FIRST_WINDOW;
  /** One of the appends up to this sequence is to a stream that the token may not write. */
  #suspects = 0;

  constructor(config: Config) {
    this.#config = config;
  }

  get idle(): boolean {
    return this.#pendingBytes === 0;
  }

  append(request: AppendRequest): Promise<WriteResponse> {
    if (request.events.length > MAX_EVENTS || Object.keys(request.headers).length > MAX_HEADERS) {
      throw invalid(`an append may have ${MAX_EVENTS} events and ${MAX_HEADERS} headers at most`);
    }
    const body = encode(request);
    if (body.length > MAX_APPEND_BYTES) throw invalid(`an append of ${body.length} bytes is over the limit of 4 MiB`);
    if (this.#pendingBytes >= this.#config.maxPendingBytes) {
      throw new RefusedError(
        "RESOURCE_EXHAUSTED",
        "maxPendingBytes of appends have no outcome yet: await some of them",
      );
    }
    this.#pendingBytes += body.length + APPEND_OVERHEAD;
    this.#flushSoon();
    return new Promise((resolve, reject) => {
      const deadline = now() + this.#config.timeoutMs;
      const append = { stream: request.stream, body, deadline, sequence: 0, mark: undefined, resolve, reject };
      const holds = this.#holds.size > 0 ? this.holdsOn(append.stream) : undefined;
      if (holds?.length) this.#held.set(append, holds);
      else this.#unsent.push(append);
    });
  }

  /** Keeps back later appends to some streams, until the function that it returns is called. */
  hold(covers: Hold): () => void {
    this.#holds.add(covers);
    return () => {
      this.#holds.delete(covers);
      for (const [append, holds] of this.#held) {
        if (holds.some((hold) => this.#holds.has(hold))) continue;
        this.#held.delete(append);
        this.#unsent.push(append);
      }
      this.#flushSoon();
      this.#released.notify();
    };
  }

  holdsOn(stream: string): Hold[] {
    return [...this.#holds].filter((covers) => covers(stream));
  }

  /** Has a write that goes another way wait as an append would. It returns false if the deadline comes first. */
  async awaitRelease(holds: Hold[], deadline: number, signal?: AbortSignal): Promise<boolean> {
    while (holds.some((hold) => this.#holds.has(hold))) {
      if (now() >= deadline) return false;
      await this.#released.wait(deadline - now(), signal);
    }
    return true;
  }

  /** Begins to use a new call. */
  attach(send: (message: Buffer) => void): void {
    this.#send = send;
    this.#callBegan = now();
    this.#flushSoon();
  }

  receive({ mark, outcomes, spacingUs }: Outcomes): void {
    this.#spacing = spacingUs / 1000;
    if (mark.length > 0) this.#mark = mark;
    for (const { index, code, message, write } of outcomes) {
      const append = this.#sent.get(Number(index));
      if (!append) continue; // Its time ran out.
      this.#sent.delete(Number(index));
      this.#settle(append, write ?? failure(code, message));
    }
    this.#window += outcomes.length;
    if (this.#unsent.length > 0) this.#flushSoon();
  }

  /** Follows the end of a call. What it left without an outcome goes first on the next, in the same order. */
  detach(why: TidelineError): void {
    const again = [...this.#sent.values()];
    const streams = new Set([...again.map((append) => append.stream), ...this.#overdue]);
    this.#overdue.clear();
    this.#send = undefined;
    this.#sent.clear();
    this.#nextIndex = 0;
    this.#spacing = 0;
    this.#unsent = again.concat(this.#unsent);
    // Nothing is sent until a node takes the token again, so later appends are refused.
    if (why.code === "UNAUTHENTICATED") this.#mark = undefined;
    if (why.code !== "PERMISSION_DENIED") return;

    // One forbidden stream ends the whole call. To find it, the suspects are resent one stream at a time.
    this.#suspects = this.#sequence;
    if (streams.size > 1) return;
    for (const append of this.#unsent) if (streams.has(append.stream)) this.#settle(append, why);
    this.#unsent = this.#unsent.filter((append) => !streams.has(append.stream));
  }

  /**
   * Keeps the next call from being sent a whole backlog that it may never answer. If the last was
   * `stranded`, the oldest appends may all be for a shard that is down, and the rest must get past them.
   */
  slowStart(stranded: boolean): void {
    if (!stranded) this.#firstWindow = FIRST_WINDOW;
    else if (this.#window === this.#firstWindow) this.#firstWindow = Math.min(2 * this.#firstWindow, SEQUENCE_WINDOW);
    this.#window = this.#firstWindow;
  }

  /** Fails the appends whose deadlines are before `time`. */
  expire(time: number, why: () => TidelineError): void {
    for (const append of this.#held.keys()) {
      if (append.deadline > time) break;
      this.#held.delete(append);
      const { code, message } = why();
      this.#giveUp(append, new TidelineError(code, `${message}, while a watch of the stream had yet to start`));
    }
    for (const [index, append] of this.#sent) {
      if (append.deadline + GRACE > time) break;
      this.#sent.delete(index);
      if (this.#overdue.size < 2) this.#overdue.add(append.stream);
      this.#giveUp(append, why());
    }
    const live = this.#unsent.findIndex((append) => append.deadline > time);
    for (const append of this.#unsent.splice(0, live < 0 ? Infinity : live)) this.#giveUp(append, why());
  }

  #giveUp(append: Append, why: TidelineError): void {
    this.#settle(append, append.sequence ? new UnknownOutcomeError(why) : new RefusedError(why.code, why.message));
  }

  #settle(append: Append, outcome: WriteResponse | TidelineError): void {
    this.#pendingBytes -= append.body.length + APPEND_OVERHEAD;
    if (outcome instanceof TidelineError) append.reject(outcome);
    else append.resolve(outcome);
  }

  /** Appends that are made in one turn of the event loop share a message. */
  #flushSoon(): void {
    if (this.#flushing) return;
    this.#flushing = true;
    process.nextTick(() => this.#flush());
  }

  #flush(): void {
    this.#flushing = false;
    let last: Buffer | undefined;
    while (this.#send && this.#mark && this.#maySend(this.#unsent.at(0), this.#oldest())) {
      last = this.#takeMessage(this.#mark);
      this.#send(last);
    }
    if (this.#flushing || this.#spacing === 0 || !last || last.length >= FULL_MESSAGE_BYTES) return;
    this.#flushing = true;
    setTimeout(() => this.#flush(), this.#spacing);
  }

  #oldest(): Append {
    return this.#sent.values().next().value ?? this.#unsent[0];
  }

  #maySend(append: Append | undefined, oldest: Append): boolean {
    if (!append || this.#sent.size >= this.#window) return false;
    if (append === oldest) return true;
    if (oldest.sequence <= this.#suspects && append.stream !== oldest.stream) return false;
    return append.sequence !== 0 || this.#sequence + 1 - oldest.sequence < SEQUENCE_WINDOW;
  }

  #takeMessage(newestMark: Buffer): Buffer {
    const oldest = this.#oldest();
    const { mark, deadline } = this.#unsent[0];
    const writer = new BinaryWriter();
    let count = 0;
    for (let bytes = 0; count < MESSAGE_APPENDS && bytes < MESSAGE_BYTES; count++) {
      const append = this.#unsent[count];
      if (
        !this.#maySend(append, oldest) ||
        append.mark !== mark ||
        Math.abs(append.deadline - deadline) > MESSAGE_SPREAD
      )
        break;
      append.sequence ||= ++this.#sequence;
      append.mark ??= newestMark;
      this.#sent.set(this.#nextIndex++, append);
      writer.tag(APPENDS_FIELD, WireType.LengthDelimited).fork().raw(append.body);
      writer.tag(SEQUENCE_FIELD, WireType.Varint).uint64(append.sequence).join();
      bytes += append.body.length;
    }
    this.#unsent.splice(0, count);
    const rest = AppendManyRequest.create({
      producer: this.#name,
      mark: mark ?? newestMark,
      resent: mark !== undefined,
      floor: BigInt(oldest.sequence),
      sentMs: BigInt(Math.floor(now() - this.#callBegan)),
      timeoutMs: Math.max(Math.floor(deadline - now()), 1),
    });
    return Buffer.from(AppendManyRequest.encode(rest, writer).finish());
  }
}

/** Growing a new writer for each append would take a fifth of its time. */
let scratch: BinaryWriter | undefined;

function encode(request: AppendRequest): Uint8Array {
  const writer = scratch ?? new BinaryWriter();
  scratch = undefined; // If encoding throws, the writer has half a request in it.
  const body = AppendRequest.encode(request, writer).finish();
  scratch = writer;
  return body;
}

function failure(code: number, message: string): TidelineError {
  const error = fromCode(code, message);
  return error instanceof RefusedError ? error : new UnknownOutcomeError(error);
}
