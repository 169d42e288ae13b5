// What the parts of the page share: elements, colours, numbers and canvases.

export const $ = selector => document.querySelector(selector);

// el makes an element. Text is never parsed as HTML.
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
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
