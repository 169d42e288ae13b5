// What is open is kept in the page's address, so that a view can be shared, and the browser's Back undoes a click.

import {el} from "./view.js";

const followers = new Map();

const valueOf = name => new URLSearchParams(location.search).get(name) ?? "";

function restart(name) {
  const follower = followers.get(name);
  follower.controller?.abort();
  follower.controller = new AbortController();
  follower.value = valueOf(name);
  follower.follow(follower.value, follower.controller.signal);
}

// whenSet calls follow with a parameter's value, now and at each change. That aborts the last call's signal.
export function whenSet(name, follow) {
  followers.set(name, {follow});
  restart(name);
}

export function set(name, value) {
  const url = new URL(location);
  if (value) url.searchParams.set(name, value);
  else url.searchParams.delete(name);
  if (url.href !== location.href) history.pushState(null, "", url);
  restart(name);
}

// link returns a link that opens a service, lock, group or stream.
export function link(kind, name) {
  const a = el("a", "", name);
  a.href = `?${new URLSearchParams({[kind]: name})}`;
  a.title = name;
  a.dataset.opens = kind;
  return a;
}

addEventListener("click", event => {
  const {opens, closes} = event.target.dataset ?? {};
  if (closes) set(closes, "");
  if (!opens || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  set(opens, event.target.textContent);
  document.getElementById(`${opens}-view`).scrollIntoView({block: "nearest"});
});

addEventListener("popstate", () => {
  for (const [name, {value}] of followers) if (value !== valueOf(name)) restart(name);
});
