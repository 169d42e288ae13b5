"""A put that was never committed is the value after a confirmed recovery. Get marks it, and LoadCursor doesn't.
CONTROL=1: it is written again."""

import signal

from reclib import CONTROL, Cluster, main, sleep


def run() -> bool:
    c = Cluster()
    first, second = (c.append("s", "x")["cursor"] for _ in range(2))
    c.ok("put", {"key": "reader", "text": first})
    writer, *others = c.replicas()
    sleep(1)
    c.send(signal.SIGSTOP, *others)
    assert c.http("put", {"key": "reader", "text": second}, writer, 1)["status"] != 200
    c.wipe(*others)
    c.kill(writer)
    c.start(writer)
    c.recover(writer, "--lock-ttl", "1s")
    c.run("confirm-recovery", "--yes")
    if CONTROL:
        c.ok("put", {"key": "reader", "text": first})
    sleep(1)
    assert CONTROL or c.ok("get?key=reader")["unsure"]
    loaded = c.http("load-cursor?name=reader")
    print(loaded)
    assert loaded["status"] == 200 or loaded["code"] == "DATA_LOSS"
    return loaded.get("cursor") == second and not loaded.get("unsure")


main(run)
