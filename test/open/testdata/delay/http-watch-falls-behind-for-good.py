"""With 70 ms between the nodes, an HTTP watch away from the writer must keep up with 1 MB a second.
The control watches at the writer."""

import http.client
import time

from laglib import CONTROL, NODES, Cluster, main, spawn

BATCH = ["x" * 4000] * 12


def test() -> tuple[bool, str]:
    c = Cluster(lambda *_: 0.07, 1)
    writer = c.addrs.index(c.post("append", {"stream": "s", "text": "x"})["writer"])
    stored: list[str] = []
    got: list[int] = []

    def watch() -> None:
        connection = http.client.HTTPConnection(c.addrs[(writer + (not CONTROL)) % NODES])
        connection.request("GET", "/v1/watch?stream=s")
        got.extend(1 for line in connection.getresponse() if line.startswith(b"data:") and b"APPENDED" in line[:60])

    def append() -> None:
        if "code" not in c.post("append", {"stream": "s", "text": BATCH}, writer):
            stored.extend(BATCH)

    spawn(watch)
    time.sleep(4)
    began = time.monotonic()
    for batch in range(400):
        time.sleep(max(began + batch * 0.05 - time.monotonic(), 0))
        spawn(append)
    assert got and len(stored) > 4000
    return len(got) < 0.8 * len(stored), f"after 20 s the watch has {len(got)} of {len(stored)} events"


main(test)
