// Rates and waits. Nodes keep only totals, so each point is the difference
// between two polls, and the history begins when the page is opened.

import {$, brief, count, keptMs, surface, theme, timeAxis} from "./view.js";

// The upper bound of the first bucket of NodeSummary.commit_waits.
const firstWaitMs = 0.125;
// A node times at most 100 writes a second, too few for a p99, so polls are pooled.
const pooledPolls = 5;

const points = [];
let before;

const sum = numbers => numbers.reduce((a, b) => a + Number(b), 0);

// growth sums what a total has gained at the nodes that answered both polls. A
// total that fell belongs to a node that has restarted.
function growth(nodes, total) {
  return sum(nodes.map(node => {
    const old = before.nodes.find(n => n.address === node.address);
    return node.up && old?.up ? Math.max((total(node) ?? 0) - (total(old) ?? 0), 0) : 0;
  }));
}

function quantile(buckets, q) {
  let rank = q * sum(buckets);
  for (const [i, n] of buckets.entries()) {
    if (n && rank <= n) return firstWaitMs * 2 ** (i - 1 + rank / n);
    rank -= n;
  }
  return null;
}

function pointAt(time, nodes) {
  const rate = name => growth(nodes, node => node.counters[name]) * 1000 / (time - before.time);
  const length = Math.max(...nodes.map(node => node.commit_waits.length));
  const waits = Array.from({length}, (_, i) => growth(nodes, node => node.commit_waits[i]));
  const pooled = waits.map((n, i) => n + sum(points.slice(1 - pooledPolls).map(p => p.waits[i] ?? 0)));
  return {
    time, waits, p50: quantile(pooled, 0.5), p99: quantile(pooled, 0.99),
    events: rate("events"), renewals: rate("renewals"), backlog: sum(nodes.map(node => node.repair_backlog)),
  };
}

function plot(id, headline, lines) {
  $(`${id} b`).textContent = headline;
  const {pen, width, height} = surface($(`${id} canvas`));
  const most = Math.max(1, ...Object.keys(lines).flatMap(key => points.map(p => p[key] ?? 0)));
  const decade = 10 ** Math.floor(Math.log10(most));
  const top = Math.ceil(most / decade) * decade;
  const right = width - 32, {x} = timeAxis(right), y = value => 6 + (height - 12) * (1 - value / top);

  for (const level of [0, top / 2, top]) {
    pen.fillStyle = theme("line");
    pen.fillRect(0, Math.round(y(level)), right, 1);
    pen.fillStyle = theme("quiet");
    pen.fillText(brief(level), right + 6, y(level) + 4);
  }
  for (const [key, tone] of Object.entries(lines)) {
    const known = points.filter(p => p[key] !== null);
    if (!known.length) continue;
    pen.strokeStyle = pen.fillStyle = theme(tone);
    pen.lineWidth = 1.5;
    pen.beginPath();
    for (const p of known) pen.lineTo(x(p.time), y(p[key]));
    pen.stroke();
    pen.lineTo(x(known.at(-1).time), y(0));
    pen.lineTo(x(known[0].time), y(0));
    pen.globalAlpha = 0.12;
    pen.fill();
    pen.globalAlpha = 1;
  }
}

export function showPlots({nodes}) {
  const time = performance.now();
  if (before) points.push(pointAt(time, nodes));
  before = {time, nodes};
  while (points[0]?.time < time - keptMs) points.shift();
  const now = points.at(-1);
  if (!now) return;
  plot("#appends", `${count(now.events)} /s`, {events: "accent"});
  plot("#waits", now.p50 === null ? "no writes" : `${now.p50.toFixed(1)} · ${now.p99.toFixed(1)} ms`, {p99: "warn", p50: "accent"});
  plot("#renewals", `${count(now.renewals)} /s`, {renewals: "good"});
  plot("#backlog", `${count(now.backlog)} records`, {backlog: "warn"});
}
