// Services and locks, each list kept current by one watch. The registry also has groups' members, which group.js shows.

import {link} from "./address.js";
import {isDenial, watch} from "./api.js";
import {$, cell, count, duration, el, figure, fill, pairs} from "./view.js";

const maxEndpoints = 8, redrawMs = 500;
const lockSuffix = "#lock", membersSuffix = "#members";

// apply folds an event into shards, which has a map of instances for each shard,
// because a snapshot or a resync replaces one shard's.
function apply(shards, {type, shard, instances, registration}) {
  const keyOf = r => `${r.service} ${r.instance}`;
  if (type === "SNAPSHOT" || type === "RESYNC") shards.set(shard, new Map(instances.map(r => [keyOf(r), r])));
  if (type === "REGISTERED" || type === "UPDATED") shards.get(shard).set(keyOf(registration), registration);
  if (type === "DEREGISTERED" || type === "EXPIRED") shards.get(shard).delete(keyOf(registration));
}

// follow calls draw with the instances that a watch has, and with what is wrong with it, if anything.
async function follow(query, signal, draw) {
  const shards = new Map();
  let trouble = "", timer;
  const changed = () => {
    timer ??= setTimeout(() => {
      timer = undefined;
      if (!signal.aborted) draw([...shards.values()].flatMap(shard => [...shard.values()]), trouble);
    }, redrawMs);
  };
  draw([], "loading");
  await watch(query, signal, event => {
    trouble = "";
    apply(shards, event);
    changed();
  }, error => {
    trouble = error.message;
    if (isDenial(error)) shards.clear();
    changed();
  });
}

const byName = instances => [...Map.groupBy(instances, r => r.service)].sort(([a], [b]) => (a < b ? -1 : 1));
const inTurn = contenders => contenders.toSorted((a, b) => (BigInt(a.incarnation) < BigInt(b.incarnation) ? -1 : 1));
const stateOf = r => (r.unheard ? "unheard" : r.draining ? "draining" : "live");

function serviceRow([name, instances]) {
  const inState = state => instances.filter(r => stateOf(r) === state);
  const aside = state => figure(count(inState(state).length), inState(state).length ? "warn" : "quiet");
  const live = inState("live");
  return [
    cell("name", link("service", name)), figure(count(live.length)), aside("draining"), aside("unheard"),
    cell("rest quiet", live.slice(0, maxEndpoints).map(r => r.endpoint || r.instance).join(", ")),
  ];
}

function lockRow([name, contenders]) {
  return [cell("rest", link("lock", name.slice(0, -lockSuffix.length))), figure(count(contenders.length - 1))];
}

export function followRegistry(prefix, signal) {
  follow({prefix}, signal, (all, trouble) => {
    const instances = all.filter(r => !r.service.endsWith(lockSuffix) && !r.service.endsWith(membersSuffix));
    const services = byName(instances);
    $("#services-note").textContent = trouble || `${count(services.length)} with ${count(instances.length)} instances`;
    fill($("#services"), services, serviceRow, trouble ? "" : "no services");
    fill($("#locks"), byName(all.filter(r => r.service.endsWith(lockSuffix))), lockRow, trouble ? "" : "none is held");
  });
}

function instanceRow(r) {
  return [
    cell("name", r.instance), cell("name mono", r.endpoint || "–"), cell(stateOf(r) === "live" ? "good" : "warn", stateOf(r)),
    figure(duration(r.ttl_ms)), figure(r.incarnation), el("td", "wraps", ...pairs(r.meta)),
  ];
}

export function followService(service, signal) {
  follow({service}, signal, (instances, trouble) => {
    $("#service-note").textContent = trouble || `${count(instances.length)} instances`;
    fill($("#instances"), instances.sort((a, b) => a.instance.localeCompare(b.instance, "en", {numeric: true})), instanceRow, trouble ? "" : "no instances");
  });
}

function contenderRow(r, place) {
  return [cell(place ? "quiet" : "good", place ? "waits" : "holds"), figure(r.incarnation), figure(duration(r.ttl_ms)), cell("rest", r.meta.value ?? "")];
}

export function followLock(lock, signal) {
  follow({service: lock + lockSuffix}, signal, (contenders, trouble) => {
    $("#lock-note").textContent = trouble;
    fill($("#contenders"), inTurn(contenders), contenderRow, trouble ? "" : "it is free");
  });
}
