"""A watch of a lock at a node that is cut off goes on showing the last holder, with no staleness, error or end.
CONTROL=1: no cut."""

from reclib import CONTROL, Cluster, main, sleep, until


def f():
    a = Cluster()
    w, _x, y = a.replicas()
    first = a.ok("lock", {"lock": "leader", "value": "first", "ttl_ms": 60000})
    seen = a.events("watch-lock?lock=leader", node=y)
    until(lambda: len(seen))
    if not CONTROL:
        a.isolate(y)
    a.ok("unlock", {"lock": "leader", "ticket": first["ticket"], "token": first["token"]}, w)
    assert a.ok("lock", {"lock": "leader", "value": "second", "ttl_ms": 60000}, w)["held"]
    sleep(20)
    print(
        "20 s after the lock passed on, expected the new holder, a staleness or an error; got {} messages, the last "
        "{}, ended: {}".format(len(seen), seen[-1].get("queue"), seen.ended)
    )
    return len(seen) == 1 and not seen.ended


main(f)
