import { Client, type ClientDuplexStream, type Metadata, type ServiceError } from "@grpc/grpc-js";

import type { Config } from "./config.js";
import { fromStatus, hasCode, TidelineError } from "./errors.js";
import { Feeds } from "./feeds.js";
import { type DeepPartial, type Event, type Outcomes, TidelineDefinition, WatchRequest } from "./generated/tideline.js";
import type { Address } from "./names.js";
import { Sockets } from "./sockets.js";
import { onAbort } from "./waiting.js";

type Methods = typeof TidelineDefinition.methods;
export type Method = keyof Methods;
export type Request<M extends Method> = DeepPartial<ReturnType<Methods[M]["requestType"]["decode"]>>;
export type Response<M extends Method> = ReturnType<Methods[M]["responseType"]["decode"]>;

/** A request that is ready to be sent, any number of times. */
export interface Call<Answer> {
  path: string;
  /** Whether its outcome would be unknown if it were cancelled. */
  isWrite: boolean;
  body: Buffer;
  decode: (bytes: Buffer) => Answer;
}

interface Encoder {
  create(request: unknown): unknown;
  encode(request: unknown): { finish(): Uint8Array };
}

export const READS = /^(read|get|list|load|discover|groups$|parked$|namespaces$|status$|mark$)/;
/** These writes lose nothing by being repeated at another node. */
const KEYED: Method[] = ["register", "renewMany"];

function pathOf(method: Method): string {
  return `/${TidelineDefinition.fullName}/${TidelineDefinition.methods[method].name}`;
}

/** Encodes a request now. Inside gRPC, a field of the wrong type would look like a broken connection. */
export function prepare<M extends Method>(method: M, request: Request<M>): Call<Response<M>> {
  const { requestType, responseType } = TidelineDefinition.methods[method];
  const encoder = requestType as Encoder;
  return {
    path: pathOf(method),
    isWrite: !READS.test(method) && !KEYED.includes(method),
    body: Buffer.from(encoder.encode(encoder.create(request)).finish()),
    decode: (bytes) => responseType.decode(bytes) as Response<M>,
  };
}

const channelOptions = {
  // A shared socket could be the very one that has gone silent.
  "grpc.use_local_subchannel_pool": 1,
  // A proxy that balances calls knows the packages by this. See docs/load-balancers.md.
  "grpc.primary_user_agent": "tideline-typescript",
  "grpc.enable_http_proxy": 0,
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  "grpc.max_receive_message_length": -1,
};

/**
 * How far a node may send ahead, on a connection whose calls are all read at once. With HTTP/2's own 64 KiB it would stop,
 * pulse and all, whenever the client's grant of more waited behind a large append on a slow link.
 */
const WIDE_WINDOW = { "grpc-node.flow_control_window": 256 << 20 };

/** A node takes 4,096 calls on a connection, and further ones wait. Calls that have no end must leave room for the rest. */
const CROWDED_AT = 2048;

const HISTORY_HEADER = "tideline-history";

/** The history that a call or an answer names, or "". See ONE HISTORY in `api/tideline.proto`. */
export function historyIn(metadata: Metadata): string {
  return metadata.get(HISTORY_HEADER).at(0)?.toString() ?? "";
}

/** Has later calls name the latest history that any answer has. */
export function noteHistory(metadata: Metadata, name: string): void {
  if (name > historyIn(metadata)) metadata.set(HISTORY_HEADER, name);
}

const asItIs = (body: Buffer) => body;

/** Node.js spins for good if a call is cancelled while it is still reading a packet that resets that call. */
function afterReading(cancel: () => void): void {
  setImmediate(cancel);
}

/** One connection to one node. It repeats nothing. */
export class Connection {
  /** What the node calls itself, once it has said. */
  name = "";
  /** Set for the client's own connection, which is closed when its node falls silent. */
  hasPulse = false;
  readonly #sockets: Sockets;
  readonly #client: Client;
  /** Each call, and whether it is a write. */
  readonly #calls = new Map<{ cancel(): void }, boolean>();
  #feeds?: Feeds;
  #grace?: NodeJS.Timeout;
  #closed?: TidelineError;
  #closing = false;
  /** Another connection to the node, for the streams that would crowd this one, or may go unread. */
  #overflow?: Connection;

  constructor(
    readonly addr: Address,
    private readonly config: Config,
    /** Set it if a call may go unread, so that the node can't fill the memory. */
    private readonly isNarrow = false,
  ) {
    this.#sockets = new Sockets(addr.host, config.tls?.());
    const options = { ...channelOptions, ...(isNarrow ? {} : WIDE_WINDOW), "grpc.default_authority": addr.given };
    this.#client = new Client(`${addr.ip.includes(":") ? "ipv6" : "ipv4"}:${addr.target}`, this.#sockets, options);
  }

  get isOpen(): boolean {
    return !this.#closed;
  }

  /** How many bytes have come on it. */
  get received(): number {
    return this.#sockets.received;
  }

  unary<Answer>(
    { path, isWrite, body, decode }: Call<Answer>,
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<Answer> {
    return new Promise((resolve, reject) => {
      this.#checkOpen();
      const options = { deadline: Date.now() + Math.ceil(timeoutMs) };
      const call = this.#client.makeUnaryRequest(
        path,
        asItIs,
        decode,
        body,
        this.config.metadata,
        options,
        (error, answer) => {
          unhook();
          this.#forget(call);
          if (error) reject(this.#explain(error, signal));
          else resolve(answer as Answer);
        },
      );
      call.on("metadata", this.#noteHistory);
      this.#calls.set(call, isWrite);
      const unhook = onAbort([signal], () => afterReading(() => call.cancel()));
    });
  }

  /** Yields a call's answers. */
  async *stream<Answer>(request: Call<Answer>, timeoutMs: number, signal?: AbortSignal): AsyncGenerator<Answer, void> {
    this.#checkOpen();
    if (timeoutMs === Infinity && this.isNarrow && this.#calls.size >= CROWDED_AT) {
      this.#overflow ??= new Connection(this.addr, this.config, true);
      yield* this.#overflow.stream(request, timeoutMs, signal);
      return;
    }
    const { path, body, decode } = request;
    const call = this.#client.makeServerStreamRequest(path, asItIs, decode, body, this.config.metadata, {
      deadline: Date.now() + Math.ceil(timeoutMs),
    });
    call.on("error", () => undefined); // Cancelling emits one when nobody is reading any more.
    call.on("metadata", this.#noteHistory);
    this.#calls.set(call, false);
    const unhook = onAbort([signal], () => afterReading(() => call.cancel()));
    try {
      for await (const answer of call as AsyncIterable<Answer>) {
        signal?.throwIfAborted();
        this.#checkOpen();
        yield answer;
      }
    } catch (error) {
      throw this.#explain(error as ServiceError, signal);
    } finally {
      unhook();
      this.#forget(call);
      afterReading(() => call.cancel());
    }
  }

  /** Returns all of a call's answers. */
  async pages<Answer>(request: Call<Answer>, timeoutMs: number, signal?: AbortSignal): Promise<Answer[]> {
    const pages: Answer[] = [];
    for await (const page of this.stream(request, timeoutMs, signal)) pages.push(page);
    return pages;
  }

  /** Yields a watch's events, some at a time. */
  async *watch(request: Request<"watch">, signal: AbortSignal): AsyncGenerator<Event[], void> {
    this.#checkOpen();
    const call = prepare("watch", request); // It throws for a field of the wrong type.
    const isOldNode = () => hasCode(this.#feeds?.error, "UNIMPLEMENTED"); // As one of release 0.4.0 is.
    if (!this.#feeds || (this.#feeds.error && !isOldNode())) {
      this.#feeds = new Feeds(this.#duplex("watchPipeline"), (error) => this.#explain(error));
    }
    try {
      if (!isOldNode()) yield* this.#feeds.watch(WatchRequest.create(request), signal);
    } catch (error) {
      if (!isOldNode()) throw error;
    }
    this.#checkOpen();
    this.#overflow ??= new Connection(this.addr, this.config, true);
    for await (const event of this.#overflow.stream(call, Infinity, signal)) yield [event];
  }

  /** See `Feeds.isBehind`. Without a pulse, a late answer could as well mean a frozen node. */
  async areWatchesBehind(promptMs: number): Promise<boolean> {
    return this.hasPulse && this.#feeds !== undefined && (await this.#feeds.isBehind(promptMs));
  }

  /** Opens an AppendPipeline. */
  pipeline(): ClientDuplexStream<Buffer, Outcomes> {
    return this.#duplex("appendPipeline");
  }

  /** Opens a call that takes encoded messages. */
  #duplex<M extends Method>(method: M): ClientDuplexStream<Buffer, Response<M>> {
    const decode = (bytes: Buffer) => TidelineDefinition.methods[method].responseType.decode(bytes) as Response<M>;
    const call = this.#client.makeBidiStreamRequest(pathOf(method), asItIs, decode, this.config.metadata);
    call.on("metadata", this.#noteHistory).on("status", () => this.#forget(call));
    this.#calls.set(call, false);
    return call;
  }

  readonly #noteHistory = (header: Metadata): void => noteHistory(this.config.metadata, historyIn(header));

  #forget(call: { cancel(): void }): void {
    this.#calls.delete(call);
    if (this.#closing && this.#calls.size === 0) this.close();
  }

  #checkOpen(): void {
    if (this.#closed) throw this.#closed;
  }

  #explain(error: ServiceError, signal?: AbortSignal): Error {
    return signal?.aborted ? (signal.reason as Error) : (this.#closed ?? fromStatus(error));
  }

  closeWhenIdle(): void {
    this.#closing = true;
    if (this.#calls.size === 0) this.close();
  }

  /** Is `close`, but the writes that are under way have so long to finish. The node may well answer them. */
  retire(why: string, graceMs: number): void {
    this.#refuse(why);
    this.#grace = setTimeout(() => this.close(), graceMs).unref();
    afterReading(() => this.#calls.forEach((isWrite, call) => isWrite || call.cancel()));
    this.closeWhenIdle();
  }

  /** Ends every call. Each fails as UNAVAILABLE, which leaves its outcome open. */
  close(why = "the connection is closed"): void {
    this.#refuse(why);
    clearTimeout(this.#grace);
    afterReading(() => {
      for (const call of this.#calls.keys()) call.cancel();
      this.#client.close();
      this.#sockets.destroy();
    });
  }

  #refuse(why: string): void {
    this.#closed ??= new TidelineError("UNAVAILABLE", why);
    this.#feeds?.end(this.#closed);
    this.#overflow?.close(why);
  }
}
