// Makes any call that has one answer, and has a write say what it replaces. See REVISIONS in `api/tideline.proto`.
import { createHash } from "node:crypto";

import type { CallOptions, Cluster } from "./cluster.js";
import { type Method, READS } from "./connection.js";
import { ConflictError, RefusedError, UnknownOutcomeError } from "./errors.js";
import type { ParkedResponse } from "./generated/tideline.js";

type Fields = Record<string, unknown>;
type Policy = CallOptions & { deadline: number; inDoubt: "fail" };

/** A write that has any of these is the caller's own business. */
const CONDITIONS = ["seen", "revision", "incarnation", "replaces", "ifAbsent", "ifLast", "onlyForwards", "force"];
/** By method, the field of a conflict that the request's next try must name. */
const NAMED: Partial<Record<Method, "seen" | "incarnation" | "revision">> = {
  deleteStream: "seen",
  register: "seen",
  drainInstance: "seen",
  evictInstance: "incarnation",
  saveCursor: "seen",
  put: "seen",
  delete: "seen",
  setTimer: "seen",
  cancelTimer: "seen",
  removeFence: "seen",
  updateGroup: "seen",
  resetGroup: "seen",
  deleteGroup: "seen",
  retryParked: "seen",
  discardParked: "seen",
  setNamespace: "revision",
};

export async function call(
  cluster: Cluster,
  method: Method,
  request: Fields,
  { signal }: CallOptions,
): Promise<unknown> {
  if (READS.test(method)) return await cluster.call(method, request, { signal });
  const policy = { signal, deadline: cluster.deadline(), inDoubt: "fail" } as const;
  if (!NAMED[method] || CONDITIONS.some((field) => (request[field] ?? false) !== false)) {
    return await cluster.call(method, request, policy);
  }
  if (method === "saveCursor" && request.cursor) {
    return await cluster.call(method, { ...request, onlyForwards: true }, policy);
  }
  // Later tries must not see what the caller changes meanwhile.
  const copy = structuredClone(request);
  if (method.endsWith("Parked") && !request.stream) return await forEachStream(cluster, method, copy, policy);
  return await replace(cluster, method, copy, policy);
}

/** Repeats a write with what each conflict has found. No try can undo a write that is made after this has ended. */
async function replace(cluster: Cluster, method: Method, request: Fields, policy: Policy): Promise<unknown> {
  const field = NAMED[method] ?? "seen";
  for (;;) {
    try {
      return await cluster.call(method, request, policy);
    } catch (error) {
      const found = error instanceof ConflictError ? error.found : undefined;
      if (!found || found.fencingToken || request[field] === found[field]) throw error;
      request[field] = found[field];
    }
    if (typeof request.idempotencyKey === "string" && request.idempotencyKey) {
      // A key keeps its refusal. The next follows from it, so the caller's own repeat comes to the same keys.
      request.idempotencyKey = createHash("sha256").update(request.idempotencyKey).digest("hex");
    }
  }
}

/** Retries or discards parked events one stream at a time, since what a call has seen is good for only one. */
async function forEachStream(
  cluster: Cluster,
  method: Method,
  request: Fields,
  policy: Policy,
): Promise<ParkedResponse> {
  const parked = await cluster.call("parked", request, { ...policy, inDoubt: undefined });
  const picked: ParkedResponse[] = [];
  for (const stream of new Set(parked.events.map((event) => event.stream))) {
    try {
      picked.push((await replace(cluster, method, { ...request, stream }, policy)) as ParkedResponse);
    } catch (error) {
      throw error instanceof RefusedError && picked.length > 0 ? new UnknownOutcomeError(error) : error;
    }
  }
  return { events: picked.flatMap(({ events }) => events) };
}
