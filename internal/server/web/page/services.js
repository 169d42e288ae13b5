// The live services, kept current by one watch of a prefix.

import {watch} from "./api.js";
import {$, count, el} from "./view.js";

const maxRows = 200, maxEndpoints = 8, redrawMs = 500;

// apply folds an event into shards, which has a map of instances for each shard,
// because a snapshot or a resync replaces one shard's.
function apply(shards, {type, shard, instances, registration}) {
  const keyOf = r => `${r.service} ${r.instance}`;
  if (type === "SNAPSHOT" || type === "RESYNC") shards.set(shard, new Map(instances.map(r => [keyOf(r), r])));
  if (type === "REGISTERED" || type === "UPDATED") shards.get(shard).set(keyOf(registration), registration);
  if (type === "DEREGISTERED" || type === "EXPIRED") shards.get(shard).delete(keyOf(registration));
}

function draw(shards, trouble) {
  const instances = [...shards.values()].flatMap(shard => [...shard.values()]);
  const services = Map.groupBy(instances, r => r.service);
  $("#services-note").textContent = trouble || `${count(services.size)} with ${count(instances.length)} instances`;
  $("#services").replaceChildren(...[...services.keys()].sort().slice(0, maxRows).map(name => {
    const live = services.get(name);
    const endpoints = live.slice(0, maxEndpoints).map(r => (r.endpoint || r.instance) + (r.draining ? " (draining)" : "") + (r.unheard ? " (unheard)" : ""));
    return el("tr", "", el("td", "", name), el("td", "n", count(live.length)), el("td", "rest quiet", endpoints.join(", ")));
  }));
}

export async function followServices(prefix, signal) {
  const shards = new Map();
  let trouble = "", timer;
  const changed = () => {
    timer ??= setTimeout(() => {
      timer = undefined;
      if (!signal.aborted) draw(shards, trouble);
    }, redrawMs);
  };
  await watch({prefix}, signal, event => {
    trouble = "";
    apply(shards, event);
    changed();
  }, error => {
    trouble = error.message;
    changed();
  });
}
