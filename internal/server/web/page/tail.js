// One stream's newest events, and then each as it is committed.

import {isDenial, persist, watch} from "./api.js";
import {$, cell, el, fill, pairs} from "./view.js";

const maxRows = 50, maxShownBytes = 300, redrawMs = 100;

function preview(base64) {
  const start = Uint8Array.from(atob(base64.slice(0, maxShownBytes / 3 * 4)), c => c.charCodeAt(0));
  try {
    return new TextDecoder("utf-8", {fatal: true}).decode(start, {stream: true});
  } catch {
    return Array.from(start, byte => byte.toString(16).padStart(2, "0")).join(" ");
  }
}

function row({type, shard, epoch, offset, time, headers, data}) {
  const when = cell("mono quiet", time ? time.replace("T", " ") : "–");
  when.title = `shard ${shard}, epoch ${epoch}, offset ${offset}`;
  if (type === "RESYNC") return [when, cell("rest warn", `resync: records before ${offset} are gone`)];
  if (type === "STREAM_DELETED") return [when, cell("rest warn", "the stream was deleted")];
  return [when, el("td", "wraps", el("div", "mono", preview(data)), ...pairs(headers))];
}

export async function followStream(stream, signal) {
  const note = text => ($("#tail-note").textContent = text);
  let events = [], timer;
  const show = newest => {
    events = newest;
    timer ??= setTimeout(() => {
      timer = undefined;
      if (!signal.aborted) fill($("#tail"), events, row);
    }, redrawMs);
  };
  const add = event => show(event.type === "STREAM_DELETED" ? [event] : [event, ...events.slice(0, maxRows - 1)]);

  $("#tail").replaceChildren();
  note(stream ? "loading" : "name a stream to follow it");
  if (!stream) return;
  const fail = error => {
    note(error.message);
    if (isDenial(error)) show([]);
  };
  const page = await persist("read-last", {stream, count: 10}, signal, fail);
  if (!page) return;
  page.events.forEach(add);
  await watch({stream, after: page.cursor}, signal, event => {
    note("live, newest first");
    if (event.type !== "PROGRESS") add(event);
  }, fail);
}
