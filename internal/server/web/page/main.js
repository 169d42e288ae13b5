// Polls the cluster's status, and hands each answer to the parts of the page.

import {set, whenSet} from "./address.js";
import {get, isDenial, signIn, sleep} from "./api.js";
import {followGroup} from "./group.js";
import {showNodes} from "./nodes.js";
import {showPlots} from "./plots.js";
import {followLock, followRegistry, followService} from "./services.js";
import {showShards} from "./shards.js";
import {followStream} from "./tail.js";
import {showTenants} from "./tenants.js";
import {$, duration, el} from "./view.js";

const pollMs = 1000;

function setVerdict(text, tone, problems) {
  $("#verdict").textContent = text;
  $("#verdict").className = `badge ${tone}`;
  $("#problems").replaceChildren(...problems.map(({text, kind = "", severity}) =>
    el("li", severity === "critical" ? "bad" : "", text, " ", el("small", "mono", kind))));
}

function showSummary({cluster, shards, shards_serving, shards_moving, shards_shortened, findings: problems, namespaces, retention_ms, cluster_version, map_version}) {
  if (!cluster) return setVerdict("forming", "warn", problems);
  if (shards_serving + shards_moving < shards) setVerdict("shards down", "bad", problems);
  else if (problems.length) setVerdict("degraded", problems.some(p => p.severity === "critical") ? "bad" : "warn", problems);
  else setVerdict("healthy", "good", problems);
  const retention = namespaces[0]?.forever ? "for ever" : duration(retention_ms);
  const moving = shards_moving ? ` and ${shards_moving} moving` : "";
  const shortened = shards_shortened ? `, shortened by --max-bytes in ${shards_shortened} shards` : "";
  $("#facts").textContent =
    `cluster ${cluster} · ${shards_serving} of ${shards} shards serving${moving} · retention ${retention}${shortened} · cluster version ${cluster_version} · map version ${map_version}`;
}

async function poll() {
  let status, denied = false;
  try {
    status = await get("status", {shards: true});
  } catch (error) {
    denied = isDenial(error);
    setVerdict(denied ? "not signed in" : "no answer", "bad", [{text: error.message}]);
  }
  $("#sign-in").hidden = !denied;
  document.body.classList.toggle("denied", denied);
  document.body.classList.toggle("stale", !status && !denied);
  if (status) for (const show of [showSummary, showNodes, showPlots, showShards, showTenants]) show(status);
}

// bindForm has a form's one field set the parameter of its name.
function bindForm(form, follow) {
  const input = form.elements[0];
  form.onsubmit = event => {
    event.preventDefault();
    set(input.name, input.value);
  };
  whenSet(input.name, (value, signal) => {
    input.value = value;
    follow(value, signal);
  });
}

// panel returns a follower that shows the section of a kind while one is open.
const panel = (kind, follow) => (name, signal) => {
  $(`#${kind}-view`).hidden = !name;
  $(`#${kind}-view b`).textContent = name;
  if (name) follow(name, signal);
};

$("#sign-in").onsubmit = event => {
  event.preventDefault();
  signIn(event.target.elements.token.value);
  location.reload();
};
bindForm($("#services-form"), followRegistry);
bindForm($("#group-form"), panel("group", followGroup));
bindForm($("#tail-form"), followStream);
whenSet("service", panel("service", followService));
whenSet("lock", panel("lock", followLock));
for (;; await sleep(pollMs)) {
  if (!document.hidden) await poll();
}
