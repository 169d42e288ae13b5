import type { CallOptions, Cluster } from "./cluster.js";
import { ConflictError, hasCode, lastAnswer } from "./errors.js";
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
 * undo a later write. Only revision 0 comes round again, so a try that may have created the key is not repeated.
 */
export async function store(
  cluster: Cluster,
  key: string,
  value: Buffer | undefined,
  options: PutOptions,
): Promise<bigint> {
  const { ifRevision, fence, signal } = options;
  const policy = { signal, deadline: cluster.deadline() };
  // A token that may not read learns the revision from a conflict.
  let revision = ifRevision ?? (await get(cluster, key, policy).catch(unlessForbidden))?.revision ?? 0n;
  for (;;) {
    try {
      const write = value
        ? cluster.call("put", { key, value, revision, fence }, { ...policy, inDoubt: revision ? "repeat" : "fail" })
        : cluster.call("delete", { key, revision, fence }, { ...policy, inDoubt: "repeat" });
      return (await write).revision;
    } catch (error) {
      const answer = lastAnswer(error);
      const found = answer instanceof ConflictError ? answer.found : undefined;
      if (ifRevision !== undefined || !found || found.fencingToken) throw error;
      revision = found.revision;
      if (answer === error) continue;
      // The conflict may be with a try of this call whose answer was lost. If the key is as wanted, it is all the same.
      const present = await get(cluster, key, policy).catch(() => Promise.reject(error as Error));
      if (value ? present?.value.equals(value) : !present) return present?.revision ?? 0n;
      throw error;
    }
  }
}

function unlessForbidden(error: unknown): undefined {
  if (!hasCode(error, "PERMISSION_DENIED")) throw error;
}
