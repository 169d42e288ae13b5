"""An HTTP put is held up in a proxy and given up. It then replaces the caller's next, acknowledged put. CONTROL=1: both
name a revision."""

from reclib import CONTROL, Cluster, late, main


def f():
    a = Cluster()
    first = a.ok("put", {"key": "k", "text": "first"})
    named = {"revision": first["revision"]} if CONTROL else {}
    release = late(a, "put", dict(named, key="k", text="given up"))
    a.ok("put", dict(named, key="k", text="acknowledged"), 1)
    release()
    got = a.ok("get?key=k")["text"]
    print(f"expected 'acknowledged', got {got!r}")
    return got != "acknowledged"


main(f)
