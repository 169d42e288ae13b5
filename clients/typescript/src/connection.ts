import { Client, type ClientDuplexStream, type Metadata, type ServiceError } from "@grpc/grpc-js";

import type { Config } from "./config.js";
import { fromStatus, TidelineError } from "./errors.js";
import { type DeepPartial, Outcomes, TidelineDefinition } from "./generated/tideline.js";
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
  body: Buffer;
  decode: (bytes: Buffer) => Answer;
}

interface Encoder {
  create(request: unknown): unknown;
  encode(request: unknown): { finish(): Uint8Array };
}

function pathOf(method: Method): string {
  return `/${TidelineDefinition.fullName}/${TidelineDefinition.methods[method].name}`;
}

/** Encodes a request now. Inside gRPC, a field of the wrong type would look like a broken connection. */
export function prepare<M extends Method>(method: M, request: Request<M>): Call<Response<M>> {
  const { requestType, responseType } = TidelineDefinition.methods[method];
  const encoder = requestType as Encoder;
  return {
    path: pathOf(method),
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

/** A node takes 4,096 calls on a connection, and further ones wait. Calls that have no end must leave room for the rest. */
const CROWDED_AT = 2048;

const HISTORY_HEADER = "tideline-history";

/** The history that a call or an answer names, or "". See ONE HISTORY in `api/tideline.proto`. */
export function historyIn(metadata: Metadata): string {
  return metadata.get(HISTORY_HEADER).at(0)?.toString() ?? "";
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
  readonly #sockets: Sockets;
  readonly #client: Client;
  readonly #calls = new Set<{ cancel(): void }>();
  #closed?: TidelineError;
  #closing = false;
  /** Another connection to the node, for the streams that would crowd this one. */
  #overflow?: Connection;

  constructor(
    readonly addr: Address,
    private readonly config: Config,
  ) {
    this.#sockets = new Sockets(addr.host, config.tls?.());
    const options = { ...channelOptions, "grpc.default_authority": addr.given };
    this.#client = new Client(`${addr.ip.includes(":") ? "ipv6" : "ipv4"}:${addr.target}`, this.#sockets, options);
  }

  unary<Answer>({ path, body, decode }: Call<Answer>, timeoutMs: number, signal?: AbortSignal): Promise<Answer> {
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
      this.#calls.add(call);
      const unhook = onAbort([signal], () => afterReading(() => call.cancel()));
    });
  }

  /** Yields a call's answers. */
  async *stream<Answer>(request: Call<Answer>, timeoutMs: number, signal?: AbortSignal): AsyncGenerator<Answer, void> {
    this.#checkOpen();
    if (timeoutMs === Infinity && this.#calls.size >= CROWDED_AT) {
      this.#overflow ??= new Connection(this.addr, this.config);
      yield* this.#overflow.stream(request, timeoutMs, signal);
      return;
    }
    const { path, body, decode } = request;
    const call = this.#client.makeServerStreamRequest(path, asItIs, decode, body, this.config.metadata, {
      deadline: Date.now() + Math.ceil(timeoutMs),
    });
    call.on("error", () => undefined); // Cancelling emits one when nobody is reading any more.
    call.on("metadata", this.#noteHistory);
    this.#calls.add(call);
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

  /** Opens an AppendPipeline, which takes encoded messages. */
  pipeline(): ClientDuplexStream<Buffer, Outcomes> {
    const decode = (bytes: Buffer) => Outcomes.decode(bytes);
    const call = this.#client.makeBidiStreamRequest(pathOf("appendPipeline"), asItIs, decode, this.config.metadata);
    call.on("metadata", this.#noteHistory);
    this.#calls.add(call);
    return call;
  }

  /** Has later calls name the latest history that any answer has. */
  readonly #noteHistory = (header: Metadata): void => {
    const name = historyIn(header);
    if (name > historyIn(this.config.metadata)) this.config.metadata.set(HISTORY_HEADER, name);
  };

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

  /** Ends every call. Each fails as UNAVAILABLE, which leaves its outcome open. */
  close(why = "the connection is closed"): void {
    this.#closed ??= new TidelineError("UNAVAILABLE", why);
    afterReading(() => {
      for (const call of this.#calls) call.cancel();
      this.#client.close();
      this.#sockets.destroy();
    });
    this.#overflow?.close(why);
  }
}
