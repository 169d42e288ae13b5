import { readFileSync } from "node:fs";
import { createSecureContext, type SecureContext } from "node:tls";

import { Metadata } from "@grpc/grpc-js";

import { RefusedError } from "./errors.js";
import { wrongOption } from "./numbers.js";
import type { Tracing } from "./tracing.js";

export interface ClientOptions {
  /**
   * Several of the cluster's nodes, each as HOST:PORT. Without this, the variables `TIDELINE_ADDR`,
   * `TIDELINE_CA` and `TIDELINE_TOKEN` give the defaults, as on the command line.
   */
  addrs?: string | readonly string[];
  /** The certificates to trust, in PEM. The default is those that Node.js trusts. */
  ca?: string | Buffer;
  /** From `tideline token create`. It turns on TLS, and so do `ca` and an address with `https://`. */
  token?: string;
  /** How long a call may take, with all its tries. The default is 30,000, and the limit 60,000. */
  timeoutMs?: number;
  /** Appends are refused while those without an outcome have this many bytes. The default is 64 MiB. */
  maxPendingBytes?: number;
  /** Carries traces in events' headers. By default none is carried. */
  tracing?: Tracing;
}

/** The certificates to trust, or the file that has them. With neither, they are those of Node.js. */
export interface Trust {
  ca?: string;
  file?: string;
}

export interface Config {
  addrs: string[];
  /** It is unset without TLS. */
  trust?: Trust;
  /** Called for each new connection. */
  tls?: () => SecureContext;
  /** Sent with every call. It gains the names of the cluster and of its latest history once those are known. */
  metadata: Metadata;
  timeoutMs: number;
  maxPendingBytes: number;
}

export function invalid(message: string): RefusedError {
  return new RefusedError("INVALID_ARGUMENT", message);
}

function parseAddr(text: string): string {
  const match = /^(?:(?:https?|grpc|tcp|tideline):\/\/)?((?:[\w.-]+|\[[\w:.%]+\]):(\d+))\/?$/i.exec(text);
  if (!match || Number(match[2]) < 1 || Number(match[2]) > 65535) {
    throw invalid(`address ${JSON.stringify(text)}: use HOST:PORT`);
  }
  return match[1];
}

function contextOf(ca?: string | Buffer): SecureContext {
  if (ca?.includes("-----BEGIN CERTIFICATE-----") === false) {
    throw invalid("the CA has no certificate: give the contents of a PEM file");
  }
  return createSecureContext({ ca });
}

/** Follows a file when that is replaced, so that a new authority needs no restart. */
function trustFile(path: string): () => SecureContext {
  let last = contextOf(readFileSync(path));
  return () => {
    try {
      last = contextOf(readFileSync(path));
    } catch {
      // While the file is being replaced, the last good one stands.
    }
    return last;
  };
}

export function follow({ ca, file }: Trust): () => SecureContext {
  if (file) return trustFile(file);
  const context = contextOf(ca);
  return () => context;
}

export function configure(options: ClientOptions): Config {
  const env: NodeJS.ProcessEnv = options.addrs === undefined ? process.env : {};
  const list = options.addrs ?? (env.TIDELINE_ADDR?.trim() || "127.0.0.1:7400");
  const given = [list].flat().flatMap((text) => text.match(/[^\s,]+/g) ?? []);
  if (given.length === 0) throw invalid("there is no address: use HOST:PORT");

  const ca = options.ca ?? undefined;
  const caFile = ca === undefined ? env.TIDELINE_CA?.trim() : undefined;
  const token = (options.token ?? env.TIDELINE_TOKEN ?? "").trim();
  if (/[^!-~]/.test(token)) throw invalid("the token has a space, or a character that is not ASCII");
  const secure = ca !== undefined || token !== "" || given.some((addr) => /^https:/i.test(addr));

  const { timeoutMs = 30_000, maxPendingBytes = 64 << 20 } = options;
  // A call that was repeated for much longer could outlast its idempotency key, and take effect twice.
  if (!(typeof timeoutMs === "number" && timeoutMs > 0 && timeoutMs <= 60_000)) {
    throw wrongOption("timeoutMs", "a number above 0, and at most 60000", timeoutMs);
  }
  if (!(typeof maxPendingBytes === "number" && maxPendingBytes >= 0)) {
    throw wrongOption("maxPendingBytes", "a number, and not negative", maxPendingBytes);
  }
  const metadata = new Metadata();
  if (token) metadata.set("authorization", `Bearer ${token}`);
  const trust = caFile || secure ? { ca: ca?.toString(), file: caFile } : undefined;
  return {
    addrs: [...new Set(given.map(parseAddr))],
    trust,
    tls: trust && follow(trust),
    metadata,
    timeoutMs,
    maxPendingBytes,
  };
}
