// What the parts of the page share: elements, colours, numbers and canvases.

export const $ = selector => document.querySelector(selector);

// el makes an element. Text is never parsed as HTML.
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// cell makes a table's cell for text that may be cut short. Its tooltip has all of it.
export function cell(className, content) {
  const td = el("td", className, content);
  td.title = td.textContent;
  return td;
}

export const figure = (text, tone = "") => el("td", `n ${tone}`, text);

// pairs shows headers or metadata.
export const pairs = map => Object.keys(map).sort().flatMap(key => [el("span", "pair mono", el("span", "quiet", `${key}=`), map[key]), " "]);

const maxRows = 200;

// fill gives a table's body a row for each item. Cells that are the same stay in place, or a
// redraw would lose a click that is under way, the focus, and any selected text.
export function fill(body, items, cellsOf, whenEmpty) {
  const remark = text => [Object.assign(el("td", "wraps quiet", text), {colSpan: 9})];
  const rows = items.slice(0, maxRows).map(cellsOf);
  if (items.length > maxRows) rows.push(remark(`and ${count(items.length - maxRows)} more`));
  if (!items.length && whenEmpty) rows.push(remark(whenEmpty));
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, i) => {
    const row = body.rows[i] ?? body.insertRow();
    if (row.cells.length !== cells.length) row.replaceChildren(...cells);
    else cells.forEach((td, j) => td.isEqualNode(row.cells[j]) || row.cells[j].replaceWith(td));
  });
}

export const theme = name => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

const palette = ["#3d9fc4", "#d9a04a", "#8f7fd8", "#4fb58a", "#d479a6", "#9fb24e", "#5f7fdc", "#b98a68"];
const colours = new Map();

// colourOf gives a node the same colour for as long as the page is open.
export function colourOf(address) {
  if (!colours.has(address)) {
    colours.set(address, palette[colours.size] ?? `hsl(${colours.size * 137} 45% 58%)`);
  }
  return colours.get(address);
}

export function dot(address) {
  const element = el("span", "dot");
  element.style.background = colourOf(address);
  element.title = address;
  return element;
}

export const count = new Intl.NumberFormat("en", {maximumFractionDigits: 0}).format;
export const brief = new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 2}).format;

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  return `${(n / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(ms) {
  const [unit, length] = [["d", 86_400_000], ["h", 3_600_000], ["min", 60_000]].find(([, length]) => ms >= 2 * length) ?? ["s", 1000];
  return `${+(ms / length).toFixed(1)} ${unit}`;
}

// age takes a time in Unix milliseconds, or 0 for none.
export const age = unixMs => (Number(unixMs) ? duration(Math.max(Date.now() - unixMs, 0)) : "–");

// surface clears a canvas, and returns it ready to draw on in CSS pixels.
export function surface(canvas) {
  const {clientWidth: width, clientHeight: height} = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return {pen, width, height};
}

// The plots and the epochs share one time axis. It starts at a minute, and grows
// to keptMs while the page stays open.
export const keptMs = 5 * 60_000;
const opened = performance.now();

export function timeAxis(width) {
  const now = performance.now();
  const span = Math.min(Math.max(now - opened, 60_000), keptMs);
  return {span, x: time => width * (1 - (now - time) / span)};
}
