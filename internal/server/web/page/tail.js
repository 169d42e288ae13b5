// One stream's newest events, and then each as it is committed.

import {get, watch} from "./api.js";
import {$, el} from "./view.js";

const maxRows = 50, maxShownBytes = 300, redrawMs = 100;

function preview(base64) {
  const start = Uint8Array.from(atob(base64.slice(0, maxShownBytes / 3 * 4)), c => c.charCodeAt(0));
  try {
    return new TextDecoder("utf-8", {fatal: true}).decode(start, {stream: true});
  } catch {
    return Array.from(start, byte => byte.toString(16).padStart(2, "0")).join(" ");
  }
}

function row({type, shard, epoch, offset, data}) {
  if (type === "RESYNC") return el("tr", "", el("td", ""), el("td", "rest warn", `resync: records before ${offset} are gone`));
  const position = el("td", "mono quiet", `${shard}/${epoch}/${offset}`);
  position.title = "shard / epoch / offset";
  return el("tr", "", position, el("td", "rest mono", preview(data)));
}

export async function followStream(stream, signal) {
  const note = text => ($("#tail-note").textContent = text);
  let events = [], timer;
  const add = event => {
    events = [event, ...events.slice(0, maxRows - 1)];
    timer ??= setTimeout(() => {
      timer = undefined;
      if (!signal.aborted) $("#tail").replaceChildren(...events.map(row));
    }, redrawMs);
  };

  $("#tail").replaceChildren();
  try {
    const page = await get("read-last", {stream, count: 10}, signal);
    page.events.forEach(add);
    await watch({stream, after: page.cursor}, signal, event => {
      note("live, newest first");
      if (event.type !== "PROGRESS") add(event);
    }, error => note(error.message));
  } catch (error) {
    if (!signal.aborted) note(error.message);
  }
}
