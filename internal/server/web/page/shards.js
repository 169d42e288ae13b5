// The shards: who writes each now, who has over time, and one shard's epochs.

import {$, colourOf, count, dot, el, keptMs, surface, theme, timeAxis} from "./view.js";

const axisHeight = 18;

// spells has, for each shard, its stretches of time with one epoch and colour. The
// map keeps no times, so these are when this page saw each change.
const spells = [];
// rows is the order of the shards in the plot. Grouping them by their first writer
// makes a failover look like what it is: one band split among the other nodes.
let rows = [];
let shards = [];
let picked = 0;

const openEpoch = shard => shard.epochs.at(-1);
const writerOf = shard => openEpoch(shard).replicas[0] ?? "";
const fillOf = shard => (shard.serving || shard.moving ? colourOf(writerOf(shard)) : theme("bad"));

function stateOf(shard) {
  if (shard.serving) return `${writerOf(shard)}, with ${shard.in_sync.length} replicas taking records`;
  return shard.moving ? "moving" : "not serving";
}

function remember(shard, time) {
  const list = (spells[shard.shard] ??= []);
  const last = list.at(-1), {epoch} = openEpoch(shard), fill = fillOf(shard);
  if (last?.epoch !== epoch || last.fill !== fill) list.push({time, epoch, fill, begins: last && last.epoch !== epoch});
  while (list[1]?.time < time - keptMs) list.shift();
}

function drawSpells() {
  const {pen, width, height} = surface($("#epochs"));
  const {x, span} = timeAxis(width), y = row => Math.floor(row * (height - axisHeight) / rows.length);
  pen.fillStyle = theme("page");
  pen.fillRect(0, 0, width, y(rows.length));
  rows.forEach((shard, row) => {
    const top = y(row), thickness = y(row + 1) - top - (y(1) > 4 ? 1 : 0);
    for (const {time, fill, begins} of spells[shard]) {
      pen.fillStyle = fill;
      pen.fillRect(x(time), top, width - x(time), thickness);
      pen.fillStyle = "#fff";
      if (begins) pen.fillRect(x(time), top, 2, thickness);
    }
  });
  pen.fillStyle = theme("quiet");
  for (const [part, align] of [[0, "left"], [0.5, "center"], [1, "right"]]) {
    pen.textAlign = align;
    pen.fillText(part === 1 ? "now" : `${Math.round(span * (1 - part) / 1000)} s ago`, width * part, height - 3);
  }
}

function showGrid() {
  const grid = $("#shards");
  for (const shard of shards) {
    // Buttons are kept between polls, so that they keep the focus and their tooltips.
    const button = grid.children[shard.shard] ?? grid.appendChild(el("button", ""));
    button.style.background = fillOf(shard);
    button.title = `shard ${shard.shard}, epoch ${openEpoch(shard).epoch}: ${stateOf(shard)}`;
    button.ariaPressed = shard.shard === picked;
    button.onclick = () => pick(shard.shard);
  }
}

function showPicked() {
  const shard = shards[picked];
  $("#shard-title").replaceChildren(`Shard ${picked}`, el("small", "", `offsets ${count(shard.horizon)} to ${count(shard.next)}`));
  // A new shard's map begins with epoch 0, which has no replicas and no records.
  const epochs = shard.epochs.filter(({replicas}) => replicas.length).toReversed().map(({epoch, start, replicas: [writer, ...followers], reason}) =>
    el("p", "",
      el("b", "", `Epoch ${epoch}`), el("span", "quiet", ` from ${count(start)}${reason && `: ${reason}`}`), el("br", ""),
      dot(writer), writer, el("span", "quiet", followers.length ? " followed by " : ""), ...followers.map(dot)));
  $("#shard").replaceChildren(el("p", "quiet", "Homes ", ...shard.homes.map(dot)), ...epochs);
}

function pick(shard) {
  picked = shard;
  showGrid();
  showPicked();
}

$("#epochs").onclick = ({offsetY, target}) => {
  const shard = rows[Math.floor(offsetY / (target.clientHeight - axisHeight) * rows.length)];
  if (shard !== undefined) pick(shard);
};

export function showShards({shard_list}) {
  if (!shard_list.length) return;
  shards = shard_list;
  if (rows.length !== shards.length) {
    rows = shards.toSorted((a, b) => writerOf(a).localeCompare(writerOf(b))).map(shard => shard.shard);
  }
  const time = performance.now();
  for (const shard of shards) remember(shard, time);
  drawSpells();
  pick(Math.min(picked, shards.length - 1));
}
