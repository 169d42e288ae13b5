// Polls the cluster's status, and hands each answer to the parts of the page.

import {get, signIn, sleep} from "./api.js";
import {showNodes} from "./nodes.js";
import {showPlots} from "./plots.js";
import {followServices} from "./services.js";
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
  let status;
  try {
    status = await get("status", {shards: true});
  } catch (error) {
    const denied = ["UNAUTHENTICATED", "PERMISSION_DENIED"].includes(error.code);
    $("#sign-in").hidden = !denied;
    setVerdict(denied ? "not signed in" : "no answer", "bad", [{text: error.message}]);
  }
  document.body.classList.toggle("stale", !status);
  if (status) for (const show of [showSummary, showNodes, showPlots, showShards, showTenants]) show(status);
}

// bind keeps a form's one field in the URL, so that a view can be shared, and
// starts follow again whenever it is submitted.
function bind(form, follow) {
  const input = form.elements[0];
  let controller;
  const start = () => {
    controller?.abort();
    controller = new AbortController();
    follow(input.value, controller.signal);
  };
  form.onsubmit = event => {
    event.preventDefault();
    const url = new URL(location);
    url.searchParams.set(input.name, input.value);
    history.replaceState(null, "", url);
    start();
  };
  input.value = new URLSearchParams(location.search).get(input.name) ?? "";
  if (input.checkValidity()) start();
}

$("#sign-in").onsubmit = event => {
  event.preventDefault();
  signIn(event.target.elements.token.value);
  location.reload();
};
bind($("#services-form"), followServices);
bind($("#tail-form"), followStream);
for (;; await sleep(pollMs)) {
  if (!document.hidden) await poll();
}
