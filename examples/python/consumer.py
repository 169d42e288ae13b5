#!/usr/bin/env python3
"""A registered consumer of a stream that goes on where it stopped.

It uses Tideline's HTTP API and Python's standard library, and nothing else.

    consumer.py [--addr HOST:PORT] STREAM
"""

import argparse
import base64
import contextlib
import http.client
import itertools
import json
import os
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Iterator
from typing import Any

TTL_SECONDS = 6
# A renewal is due when two thirds of the TTL are left, so this leaves time for several nodes.
CALL_SECONDS = TTL_SECONDS / 6
# A watch hears something every 2 seconds, so a longer silence means a dead node.
WATCH_SECONDS = 5
# How often the cursor of a quiet stream is saved, so that retention doesn't overtake it.
SAVE_SECONDS = 5
# These may pass, as may any error with a status of 500 or more.
PASSING_CODES = {"ABORTED", "CANCELLED", "RESOURCE_EXHAUSTED"}


class Refused(Exception):
    """The cluster has said no, and would say so again."""

    def __init__(self, failure: dict[str, str]) -> None:
        super().__init__(failure["message"])
        self.code = failure["code"]


class Tideline:
    def __init__(self, addrs: list[str]) -> None:
        self.addrs = itertools.cycle(addrs)
        self.addr = next(self.addrs)

    def open(self, path: str, body: Any = None, timeout: float = CALL_SECONDS, **query: Any) -> Any:
        """Tries node after node, so use it only for requests that are safe to repeat."""
        data = None if body is None else json.dumps(body).encode()
        while True:
            url = f"http://{self.addr}/v1/{path}?{urllib.parse.urlencode(query)}"
            try:
                return urllib.request.urlopen(url, data, timeout)
            except urllib.error.HTTPError as error:
                if error.code < 500 and (failure := json.load(error))["code"] not in PASSING_CODES:
                    raise Refused(failure) from None
            except (OSError, http.client.HTTPException):
                pass
            self.addr = next(self.addrs)
            time.sleep(0.2)

    def call(self, path: str, body: Any = None, **query: Any) -> Any:
        with self.open(path, body, **query) as response:
            return json.load(response)

    def watch(self, after: str, **source: str) -> Iterator[dict[str, Any]]:
        """Yields each event once and in order, whichever nodes fail."""
        while True:
            try:
                with self.open("watch", timeout=WATCH_SECONDS, after=after, **source) as response:
                    for line in response:
                        if line.startswith(b"event: failure") or not line.endswith(b"\n"):
                            break
                        if line.startswith(b"data: "):
                            event = json.loads(line.removeprefix(b"data: "))
                            after = event["cursor"]
                            yield event
            except (OSError, http.client.HTTPException):
                self.addr = next(self.addrs)


def stay_registered(tideline: Tideline, service: str, instance: str) -> None:
    name = {"service": service, "instance": instance}
    while True:
        # Without the key, a try that a frozen node serves late would replace this registration.
        registration = {**name, "ttl_ms": TTL_SECONDS * 1000}
        try:
            lease = tideline.call("register", {"registration": registration, "idempotency_key": str(uuid.uuid4())})
            while True:
                time.sleep(TTL_SECONDS / 3)
                tideline.call("renew", {**name, "incarnation": lease["incarnation"]})
        except Refused as why:
            if why.code != "NOT_FOUND":  # Only that says that the lease has ended, and the name is free.
                raise
            print("registering again:", why, flush=True)
            time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--addr", default="127.0.0.1:7400", help="any nodes, as HOST:PORT,...")
    parser.add_argument("stream")
    args = parser.parse_args()
    addrs = args.addr.split(",")
    tideline = Tideline(addrs)
    name = f"consumers/{args.stream}"
    # The thread moves between nodes by itself, or both threads would move on for one failure.
    threading.Thread(target=stay_registered, args=(Tideline(addrs), name, f"pid-{os.getpid()}"), daemon=True).start()

    saved_at = time.monotonic()

    def handle(event: dict[str, Any]) -> None:
        nonlocal saved_at
        if event["type"] == "APPENDED":
            print(base64.b64decode(event["data"]).decode(errors="replace"), flush=True)
        elif event["type"] == "RESYNC":
            print("retention removed events that were never handled", flush=True)
        elif time.monotonic() < saved_at + SAVE_SECONDS:
            return
        # A crash just here handles the event again: at least once.
        tideline.call("save-cursor", {"name": name, "cursor": event["cursor"]})
        saved_at = time.monotonic()

    after = tideline.call("load-cursor", name=name)["cursor"]
    if not after:  # A first run begins with the oldest retained event.
        page = tideline.call("read", stream=args.stream, limit=1)
        for event in page["events"]:
            handle(event)
        after = page["cursor"]
    for event in tideline.watch(after, stream=args.stream):
        handle(event)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
