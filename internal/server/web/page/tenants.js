// The busiest streams, each namespace's use and each group's lag, with a plot in each row.

import {link} from "./address.js";
import {$, age, brief, bytes, cell, count, duration, el, figure, fill, keptMs, surface, theme, timeAxis} from "./view.js";

const maxRows = 50;

const byValue = (a, b) => b.value - a.value;
const byName = (a, b) => a.name.localeCompare(b.name);

// A table keeps the recent values of the rows that it shows.
class Table {
  points = new Map();

  // opens is the kind of thing that a click on a name opens, if any.
  constructor(id, opens, tone, whenEmpty) {
    Object.assign(this, {id, opens, tone, whenEmpty});
  }

  // show takes rows of a name, the value to plot, whether that is unknown, and the other cells. It shows those with the highest values.
  show(time, all, order = byValue) {
    const rows = all.toSorted(byValue).slice(0, maxRows).sort(order);
    this.points = new Map(rows.map(({name, value, unknown}) =>
      [name, [...this.points.get(name) ?? [], {time, value, unknown}].filter(p => !p.unknown && p.time > time - keptMs)]));
    const body = $(this.id);
    fill(body, rows, ({name, cells}) =>
      [cell("name", this.opens ? link(this.opens, name) : name), ...cells, el("td", "rest", el("canvas", "spark"))], this.whenEmpty);
    rows.forEach(({name}, i) => this.plot(body.rows[i].querySelector("canvas"), this.points.get(name)));
  }

  plot(canvas, points) {
    const {pen, width, height} = surface(canvas);
    const {x} = timeAxis(width), top = Math.max(...points.map(p => p.value)) || 1;
    pen.strokeStyle = theme(this.tone);
    pen.lineWidth = 1.5;
    pen.beginPath();
    for (const p of points) pen.lineTo(x(p.time), 1 + (height - 2) * (1 - p.value / top));
    pen.stroke();
  }
}

const streamTable = new Table("#hot", "stream", "accent", "no appends in the last seconds");
const namespaceTable = new Table("#namespaces", "", "accent", "");
const groupTable = new Table("#groups", "group", "warn", "no groups");
let before;

function quota({used_bytes, quota_bytes, when_full}) {
  if (!Number(quota_bytes)) return el("td", "quiet", "–");
  const bar = el("progress", "");
  bar.value = used_bytes / quota_bytes;
  const trims = when_full === "TRIM";
  return el("td", bar.value > 0.9 && !trims ? "warn" : "", bar, `${bytes(Number(quota_bytes))}, then ${trims ? "trim" : "refuse"}`);
}

function namespaceRow(n, time, answering) {
  // The totals are sums over the nodes that answered, so they can be compared only while those are the same.
  const old = before?.answering === answering && before.namespaces.find(other => other.prefix === n.prefix);
  const rate = total => (old ? Math.max(n[total] - old[total], 0) * 1000 / (time - before.time) : 0);
  const refused = rate("refused_for_quota") + rate("refused_for_rate");
  return {name: `${n.prefix}*`, value: rate("appended_events"), unknown: !old, cells: [
    figure(n.forever ? "for ever" : duration(n.retention_ms)), figure(bytes(Number(n.used_bytes)) + (n.partial ? "+" : "")), quota(n),
    figure(old ? count(rate("appended_events")) : "–"), figure(Number(n.rate) ? count(n.rate) : "–"), figure(count(refused), refused ? "warn" : ""),
  ]};
}

function groupRow({group, members, lag}) {
  const trouble = n => figure(count(n), Number(n) ? "warn" : "");
  return {name: group, value: Number(lag.events), cells: [
    figure(count(members)), figure(count(lag.events) + (Number(lag.full_windows) ? "+" : "")), figure(age(lag.oldest_ms)),
    figure(count(lag.waiting_streams)), figure(count(lag.running_streams)), trouble(lag.failing_streams), trouble(lag.parked),
  ]};
}

function streamRow({stream, events_per_second, bytes_per_second}) {
  return {name: stream, value: events_per_second, cells: [figure(brief(events_per_second)), figure(bytes(bytes_per_second))]};
}

export function showTenants({nodes, hot_streams, namespaces, groups}) {
  const time = performance.now(), answering = nodes.filter(node => node.up).map(node => node.address).join();
  streamTable.show(time, hot_streams.map(streamRow));
  namespaceTable.show(time, namespaces.map(n => namespaceRow(n, time, answering)));
  groupTable.show(time, groups.map(groupRow), byName); // By lag, healthy groups would swap places under the pointer.
  before = {time, answering, namespaces};
}
