// The thread that renews the leases of a program whose event loop is slow. See `Keeper`.
import { parentPort, workerData } from "node:worker_threads";

import { Cluster } from "./cluster.js";
import { configure, follow } from "./config.js";
import { noteHistory } from "./connection.js";
import { CLOCK_OFFSET, type FromKeeper, type KeeperData, type ToKeeper } from "./keeper.js";
import { Renewal } from "./renewals.js";

/** A lease is renewed only if the program's loop has taken a turn since this much of its TTL has passed. */
const TURN_AFTER = 0.25;

const { addrs, trust, headers } = workerData as KeeperData;
const config = { ...configure({ addrs }), tls: trust && follow(trust) };
for (const [name, value] of Object.entries(headers)) config.metadata.set(name, value as string);

const leases = new Map<number, Renewal>();
const ids = new WeakMap<Renewal, number>();
const renewed: FromKeeper = [];
let turned = -Infinity;

const { renewals, names } = new Cluster(config, {
  mayRenew: (lease) => turned >= lease.renewed + TURN_AFTER * lease.ttlMs,
  hasRenewed(lease) {
    const isFirst = renewed.push([ids.get(lease) ?? 0, lease.renewed + CLOCK_OFFSET]) === 1;
    if (isFirst) setImmediate(() => parentPort?.postMessage(renewed.splice(0)));
  },
});

parentPort?.on("message", (message: ToKeeper) => {
  if ("turned" in message) {
    turned = message.turned - CLOCK_OFFSET;
    if (message.members) names.learn(message.members);
    return noteHistory(config.metadata, message.history);
  }
  const old = leases.get(message.id);
  if (old) renewals.remove(old);
  leases.delete(message.id);
  if (!("request" in message)) return;
  // The program's own tries tell it why a lease has ended.
  const lease = new Renewal(message.request, message.ttlMs, message.renewed - CLOCK_OFFSET, () =>
    renewals.remove(lease),
  );
  leases.set(message.id, lease);
  ids.set(lease, message.id);
  renewals.add(lease);
});
