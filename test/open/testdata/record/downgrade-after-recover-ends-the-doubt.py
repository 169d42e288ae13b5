"""Nodes go back to an older release after an unconfirmed recovery, and serve a cursor that has gone back.
CONTROL=1: they restart with this release."""

import os

from reclib import BIN, CONTROL, Cluster, main, sleep, until


def run() -> bool:
    c = Cluster(binary=os.environ["RELEASED"])
    c.bin = BIN
    for i in range(3):
        c.stop(i)
        c.start(i)
        c.well()
    first, second = (c.append("s", "x")["cursor"] for _ in range(2))
    c.ok("save-cursor", {"name": "reader", "cursor": first})
    sleep(2)
    c.stop(0)
    c.ok("save-cursor", {"name": "reader", "cursor": second})
    c.wipe(1, 2)
    c.start(0)
    c.recover(0, "--lock-ttl", "1s")
    assert c.http("load-cursor?name=reader")["code"] == "DATA_LOSS"
    c.stop()
    c.bin = BIN if CONTROL else os.environ["RELEASED"]
    c.start()
    until(c.clean, 20, None)
    loaded = c.http("load-cursor?name=reader", node=0)
    print(loaded)
    return loaded.get("cursor") == first


main(run)
