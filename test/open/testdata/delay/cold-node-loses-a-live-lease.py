"""A holder with a TTL of 1 s registers at a near node, and then renews at a healthy one 200 ms away.
It must keep its lease. In the control, that node has lately forwarded another caller's renewals."""

import time
from typing import Any

from laglib import CONTROL, Cluster, main, spawn, until

FAR, RENEWALS = 2, 12


def register(c: Cluster, instance: str, ttl_ms: int) -> dict[str, Any]:
    lease = {"service": "a", "instance": instance}
    answer = c.post("register", {"registration": {**lease, "ttl_ms": ttl_ms, "linger_ms": 0}})
    return {**lease, "incarnation": answer["incarnation"]}


def test() -> tuple[bool, str]:
    c = Cluster(lambda *ends: 0.2 * (FAR in ends), 8, lambda i: ["--zone", "abc"[i], "--writer-zones", "a,b"])
    time.sleep(12)  # Until the far node writes no shard.
    other = register(c, "other", 100_000)
    for _ in range(3 * CONTROL):
        c.post("renew", other, FAR)
    lease = register(c, "holder", 1000)
    codes: list[str] = []
    for _ in range(RENEWALS):
        time.sleep(1 / 3)
        spawn(lambda: codes.append(c.post("renew", lease, FAR).get("code", "OK")))
    until(lambda: len(codes) == RENEWALS, 15, "the answers")
    assert {"OK", "NOT_FOUND"} & set(codes)
    return "NOT_FOUND" in codes, f"its renewals got {codes}"


main(test)
