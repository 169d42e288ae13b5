import type { CallOptions, Cluster } from "./cluster.js";
import { ConflictError, hasCode } from "./errors.js";
import type { FencingToken, Value } from "./generated/tideline.js";

export interface PutOptions extends CallOptions {
  /** Throw ConflictError unless the key has this revision. That of an absent key is 0. */
  ifRevision?: bigint;
  /** Throw ConflictError once a later holder of the lock has written the key. */
  fence?: FencingToken;
}

export async function get(
  cluster: Cluster,
  key: string,
  policy: CallOptions & { deadline?: number },
): Promise<Value | undefined> {
  try {
    return await cluster.call("get", { key }, policy);
  } catch (error) {
    if (hasCode(error, "NOT_FOUND") && !policy.signal?.aborted) return undefined;
    throw error;
  }
}

/**
 * Gives a key a value, or deletes it, and returns its new revision.
 *
 * Every try names the revision that it replaces. So of several tries one at most takes effect, and a late one can't
 * undo a later write. Revision 0 comes round again, so a try with that also says what it has seen.
 * A conflict after a try whose answer was lost leaves the outcome unknown: an equal value may be another's.
 */
export async function store(
  cluster: Cluster,
  key: string,
  value: Buffer | undefined,
  options: PutOptions,
): Promise<bigint> {
  const { ifRevision, signal } = options;
  const fence = options.fence && { lock: options.fence.lock, token: options.fence.token };
  const policy = { signal, deadline: cluster.deadline() };
  // A token that may not read learns the revision from a conflict.
  let revision: bigint | undefined =
    ifRevision ?? (await get(cluster, key, policy).catch(unlessWithheld))?.revision ?? 0n;
  for (let latest = 0n; ;) {
    const request = { key, revision, fence, seen: revision ? undefined : latest };
    try {
      const write = value
        ? cluster.call("put", { ...request, value }, { ...policy, inDoubt: revision ? "repeat" : "fail" })
        : cluster.call("delete", request, { ...policy, inDoubt: "repeat" });
      return (await write).revision;
    } catch (error) {
      if (hasCode(error, "DATA_LOSS") && ifRevision === undefined && revision !== undefined) {
        revision = undefined; // A loss has left it in doubt, so what the try has seen must do.
        continue;
      }
      const found = error instanceof ConflictError ? error.found : undefined;
      if (!found || found.fencingToken) throw error;
      if (ifRevision !== undefined && (ifRevision || found.revision)) throw error;
      revision = found.revision;
      latest = found.seen;
    }
  }
}

function unlessWithheld(error: unknown): undefined {
  if (!hasCode(error, "PERMISSION_DENIED", "DATA_LOSS")) throw error;
}
