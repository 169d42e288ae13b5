import { isIP, type Socket } from "node:net";
import { Duplex } from "node:stream";
import { connect, type SecureContext } from "node:tls";

import { CallCredentials, ChannelCredentials, type experimental } from "@grpc/grpc-js";

/**
 * Secures the sockets of one channel, and destroys them when the client leaves the node.
 *
 * gRPC itself forgets a socket whose channel closes during the handshake, and closes any other
 * gracefully, which a silent node never lets finish. Each try at such a node would leak a descriptor.
 */
export class Sockets extends ChannelCredentials {
  /** How many bytes have come. */
  received = 0;
  readonly #open = new Set<Socket>();
  #destroyed = false;

  constructor(
    private readonly host: string,
    private readonly tls?: SecureContext,
  ) {
    super();
  }

  destroy(): void {
    this.#destroyed = true;
    for (const socket of this.#open) socket.destroy();
  }

  _isSecure(): boolean {
    return this.tls !== undefined;
  }

  _equals(other: ChannelCredentials): boolean {
    return other === this;
  }

  _createSecureConnector(): experimental.SecureConnector {
    return {
      connect: async (tcp) => ({ socket: alwaysReading(await this.#adopt(tcp), this), secure: this._isSecure() }),
      waitForReady: () => Promise.resolve(),
      getCallCredentials: () => CallCredentials.createEmpty(),
      destroy: () => undefined,
    };
  }

  #adopt(tcp: Socket): Promise<Socket> {
    const { host, tls } = this;
    const servername = isIP(host) ? undefined : host;
    const socket = tls ? connect({ socket: tcp, secureContext: tls, host, servername, ALPNProtocols: ["h2"] }) : tcp;
    this.#open.add(socket);
    return new Promise((resolve, reject) => {
      socket.on("secureConnect", () => resolve(socket)).on("error", reject);
      socket.on("close", () => {
        this.#open.delete(socket);
        reject(new Error("the socket is closed"));
      });
      if (this.#destroyed) socket.destroy();
      else if (!tls) resolve(socket);
    });
  }
}

/**
 * Node's HTTP/2 reads nothing while a write is unfinished, so on a slow link a large append would silence the pulse.
 * Here every write finishes at once. HTTP/2's flow control bounds what then waits in the socket.
 */
function alwaysReading(socket: Socket, meter: { received: number }): Socket {
  const stream = new Duplex({
    read: () => void socket.resume(),
    writev(chunks, done) {
      socket.cork();
      for (const { chunk } of chunks) socket.write(chunk as Buffer);
      socket.uncork();
      done();
    },
    final: (done) => void socket.end(done),
    destroy(error, done) {
      socket.destroy();
      done(error);
    },
  });
  socket.on("data", (chunk) => {
    meter.received += chunk.length;
    if (!stream.push(chunk)) socket.pause();
  });
  socket.on("error", (error) => stream.destroy(error)).on("close", () => stream.destroy());
  socket.setNoDelay().unref(); // HTTP/2 can't reach it to do these. The client's timers keep the process running.
  return stream.on("error", () => undefined) as Socket;
}
