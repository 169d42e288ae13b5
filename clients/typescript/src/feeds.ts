// Many watches on one call. See WatchPipeline in `api/tideline.proto`.
import type { ClientDuplexStream, ServiceError } from "@grpc/grpc-js";

import { fromCode, TidelineError } from "./errors.js";
import {
  type Event,
  WatchManyRequest,
  type WatchManyRequest_Change as Change,
  type WatchManyResponse,
  type WatchManyResponse_Part as Part,
  WatchRequest,
} from "./generated/tideline.js";
import { now, onAbort } from "./waiting.js";

/** How far a watch may be sent ahead of its reader. That doubles whenever it has read so much within a second. */
const FIRST_WINDOW = 64 << 10;
const LARGEST_WINDOW = 2 << 20;
/** A node's limit on a message. */
const MESSAGE_CHANGES = 100;
/** A call is behind if an answer comes in a message of this cost. One whose answer takes so long is dead. */
const FULL_MESSAGE = 512 << 10;
const LATEST_ANSWER = 60_000;

/** What has come for one watch, and has yet to be read. */
class Feed {
  readonly parts: Part[] = [];
  error?: Error;
  wake?: () => void;
  #window = FIRST_WINDOW;
  #owed = 0;
  #lately = 0;
  #since = now();

  end(why: Error): void {
    this.error ??= why;
    this.wake?.();
  }

  /** Returns the credit to give once events of this cost have been read. Most often that is none. */
  creditAfter(cost: number): number {
    this.#owed += cost;
    this.#lately += cost;
    if (this.#lately >= this.#window) {
      if (now() - this.#since < 1000 && this.#window < LARGEST_WINDOW) {
        this.#owed += this.#window;
        this.#window *= 2;
      }
      this.#lately = 0;
      this.#since = now();
    }
    const credit = this.#owed < this.#window / 4 ? 0 : this.#owed;
    this.#owed -= credit;
    return credit;
  }
}

/** One call of WatchPipeline. It is always read, and each watch's credit bounds what waits for its reader. */
export class Feeds {
  /** Set once the call has ended. */
  error?: Error;
  readonly #call: ClientDuplexStream<Buffer, WatchManyResponse>;
  readonly #feeds = new Map<bigint, Feed>();
  readonly #changes: Change[] = [];
  #lastId = 0n;
  /** The question whether the call is behind, while it is open. */
  #probe?: { id: bigint; answer: (isFull?: boolean) => void };
  #verdict = Promise.resolve(false);

  constructor(call: ClientDuplexStream<Buffer, WatchManyResponse>, explain: (error: ServiceError) => Error) {
    this.#call = call;
    call.on("data", (message: WatchManyResponse) => this.#receive(message));
    call.on("error", (error: ServiceError) => this.end(explain(error)));
    call.on("end", () => this.end(new TidelineError("UNAVAILABLE", "the node has ended the call")));
  }

  /** Yields a watch's events, some at a time. */
  async *watch(start: WatchRequest, signal: AbortSignal): AsyncGenerator<Event[], never> {
    const feed = new Feed();
    const id = ++this.#lastId;
    this.#feeds.set(id, feed);
    this.#change({ id, start, credit: FIRST_WINDOW, stop: false });
    const stop = () => this.#feeds.delete(id) && this.#change({ id, start: undefined, credit: 0, stop: true });
    const unhook = onAbort([signal], (why) => {
      stop(); // Its reader may never ask for another event.
      feed.end(why);
    });
    try {
      for (;;) {
        signal.throwIfAborted();
        const part = feed.parts.shift();
        if (part) {
          yield part.events;
          const credit = feed.creditAfter(part.cost);
          if (credit > 0) this.#change({ id, start: undefined, credit, stop: false });
        } else if (feed.error) {
          throw feed.error;
        } else {
          await new Promise<void>((resolve) => (feed.wake = resolve));
        }
      }
    } finally {
      unhook();
      stop();
    }
  }

  /**
   * On a slow link, a watch is silent while others' events are ahead of its own. To call again would add to those.
   * A watch of nothing is refused at once, and that answer takes the same way. So this sees whether it is prompt.
   */
  isBehind(promptMs: number): Promise<boolean> {
    if (this.error) return Promise.resolve(false);
    if (this.#probe) return this.#verdict;
    const [id, asked] = [++this.#lastId, now()];
    this.#change({ id, start: WatchRequest.create(), credit: 1, stop: false });
    return (this.#verdict = new Promise((resolve) => {
      const answer = (isFull?: boolean) => {
        clearTimeout(timer);
        this.#probe = undefined;
        resolve(isFull !== undefined && (isFull || now() - asked > promptMs));
      };
      const timer = setTimeout(answer, LATEST_ANSWER);
      this.#probe = { id, answer };
    }));
  }

  /** Ends every watch, once it has read what has come. */
  end(why: Error): void {
    this.error ??= why;
    this.#probe?.answer();
    for (const feed of this.#feeds.values()) feed.end(this.error);
  }

  #change(change: Change): void {
    if (this.#changes.push(change) === 1) process.nextTick(() => this.#flush());
  }

  #flush(): void {
    while (this.#changes.length > 0) {
      const changes = this.#changes.splice(0, MESSAGE_CHANGES);
      if (!this.error) this.#call.write(Buffer.from(WatchManyRequest.encode({ changes }).finish()));
    }
  }

  #receive({ parts }: WatchManyResponse): void {
    for (const part of parts) {
      if (part.id === this.#probe?.id)
        this.#probe.answer(parts.reduce((sum, { cost }) => sum + cost, 0) >= FULL_MESSAGE);
      const feed = this.#feeds.get(part.id);
      if (!feed || feed.error) continue;
      if (part.events.length > 0) feed.parts.push(part);
      if (part.code) feed.end(fromCode(part.code, part.message));
      feed.wake?.();
    }
  }
}
