// The table of nodes, with the progress of their repair.

import {$, bytes, count, dot, el} from "./view.js";

// A node says only what it has left to copy, so progress is measured from the
// most that this page has seen since it last had nothing.
const peaks = new Map();

function repair(node) {
  const left = Number(node.repair_backlog);
  const peak = left && Math.max(left, peaks.get(node.address) ?? 0);
  peaks.set(node.address, peak);
  if (!left && node.repair_shards) return [`catching up on ${count(node.repair_shards)} shards`];
  if (!left) return [el("span", "quiet", "nothing to copy")];
  const bar = el("progress", "");
  bar.value = 1 - left / peak;
  const seconds = Math.ceil(Number(node.repair_left_ms ?? 0) / 1000);
  const pace = seconds ? `, at ${bytes(Number(node.repair_bytes_per_second ?? 0))}/s for ${count(seconds)} s more` : "";
  return [bar, `${count(left)} records to copy${pace}`];
}

function state(node) {
  const seconds = ms => Math.ceil(Number(ms) / 1000);
  if (!node.up) return ["bad", "no answer"];
  if (node.fault) return ["bad", `${node.fault} for ${seconds(node.fault_ms)} s`];
  if (Number(node.probation_ms)) return ["warn", `on probation, ${seconds(node.probation_ms)} s left`];
  return [node.state === "active" ? "good" : "warn", node.state];
}

function row(node, leader) {
  const known = text => (node.up ? text : "–");
  const figures = [
    node.writes, node.replicas, node.homes,
    known(count(node.leases)), known(count(node.subscriptions)), known(bytes(Number(node.disk_bytes))),
  ];
  return el("tr", "",
    el("td", "", dot(node.address), node.address),
    el("td", "", node.zone || "–"),
    el("td", ...state(node)),
    el("td", "", node.address === leader ? "leader" : node.voter ? "voter" : "learner"),
    ...figures.map(figure => el("td", "n", figure)),
    el("td", "", ...(node.up ? repair(node) : ["–"])));
}

export function showNodes({nodes, leader}) {
  $("#nodes").replaceChildren(...nodes.map(node => row(node, leader)));
}
