"""A keyed append that is held up for over two minutes is stored twice, and a late bare registration ends its
successor's lease. CONTROL=1: with a mark, and replaces."""

import uuid

from reclib import CONTROL, Cluster, late, main, now, sleep


def f():
    a = Cluster()
    q = {"stream": "s", "text": "paid", "idempotency_key": "k"}
    named = {"replaces": 0} if CONTROL else {}
    if CONTROL:
        q["mark"] = a.ok("mark?name=s")["mark"]
    release = late(a, "append", q)
    a.ok("append", q, 1)
    end = now() + 171
    arrive = late(a, "register", dict(named, registration={"service": "web", "instance": "i", "endpoint": "old:1"}))
    mine = a.register("web", "i", top=named)["incarnation"]
    arrive()
    renewal = a.http("renew", {"service": "web", "instance": "i", "incarnation": mine}).get("code", "OK")
    while now() < end:
        a.ok("append", {"stream": "other", "text": "x", "idempotency_key": uuid.uuid4().hex})
        sleep(0.5)
    release()
    got = a.read("s")[0]
    print(f"expected ['paid'] and a renewal that is OK, got {got} and {renewal}")
    return got != ["paid"] or renewal != "OK"


main(f, limit=179)
