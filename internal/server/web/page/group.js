// One consumer group: its members, its pending streams and its parked events.

import {link} from "./address.js";
import {get, sleep} from "./api.js";
import {$, age, cell, count, el, figure, fill} from "./view.js";

// Each of the three calls asks every shard.
const pollMs = 2000;
// maxPending is the most that /v1/pending lists.
const maxPending = 1000;

const tones = {WAITING: "quiet", RUNNING: "good", FAILING: "bad"};

function pendingRow({stream, state, member, oldest_ms, events, attempts, last_error}) {
  return [
    cell("name", link("stream", stream)), cell(tones[state], state.toLowerCase()), cell("name", member || "–"),
    figure(age(oldest_ms)), figure(count(events)), figure(count(attempts)), el("td", "wraps", last_error),
  ];
}

function parkedRow({stream, offset, error, retrying}) {
  return [cell("name", link("stream", stream)), figure(offset), el("td", "wraps", retrying ? el("span", "warn", "retrying: ") : "", error)];
}

// pending is undefined unless it is known, and whole.
function memberRow(member, pending) {
  const streams = state => figure(pending ? count(pending.filter(s => s.member === member && s.state === state).length) : "–");
  return [cell("rest", member), streams("RUNNING"), streams("WAITING"), streams("FAILING")];
}

// Each answer is a value or a reason, as from Promise.allSettled. A part that is unknown says why, and never "none".
function draw(status, pending, parked) {
  const group = status.value?.groups[0], streams = pending.value?.streams;
  const whenEmpty = ({value, reason}, text) => (value ? text : reason?.message ?? "");
  $("#group-note").textContent = !group ? "" :
    `consumes ${group.streams}* · ${group.park_after ? `parks an event after ${group.park_after} failures` : "retries for ever"}`;
  $("#pending-note").textContent = streams?.length >= maxPending ? `only the ${count(maxPending)} oldest` : "oldest first";
  fill($("#members"), group?.members ?? [], member => memberRow(member, streams?.length < maxPending ? streams : undefined), whenEmpty(status, "no members"));
  fill($("#pending"), streams ?? [], pendingRow, whenEmpty(pending, "nothing is pending"));
  fill($("#parked"), parked.value?.events ?? [], parkedRow, whenEmpty(parked, "nothing is parked"));
}

export async function followGroup(group, signal) {
  draw({}, {}, {});
  for (; !signal.aborted; await sleep(pollMs)) {
    if (document.hidden) continue;
    const answers = await Promise.allSettled(["groups", "pending", "parked"].map(path => get(path, {group}, signal)));
    if (!signal.aborted) draw(...answers);
  }
}
