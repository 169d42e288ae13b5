"""A holder that is cut off with a node, and keeps renewing there, loses its if_absent name. CONTROL=1: nobody else asks
for it."""

from reclib import CONTROL, Cluster, main, say, sleep, spawn


def f():
    a = Cluster()
    w, _x, y = a.replicas()
    mine = {
        "service": "locks",
        "instance": "job",
        "incarnation": a.register("locks", "job", 3000, {"if_absent": True}, y)["incarnation"],
    }

    def renew():
        while True:
            a.http("renew", mine, y, 0.5)
            sleep(0.3)

    spawn(renew)
    sleep(2)
    a.isolate(y)
    sleep(7)
    if not CONTROL:
        say(
            a.http(
                "register",
                {
                    "if_absent": True,
                    "registration": {"service": "locks", "instance": "job", "endpoint": "other:1", "ttl_ms": 60000},
                },
                w,
            )
        )
    a.heal()
    a.well()
    got = a.http("renew", mine, y).get("code", "OK")
    print(f"after the heal, expected the holder's renewal to be OK, got {got}")
    return got != "OK"


main(f)
