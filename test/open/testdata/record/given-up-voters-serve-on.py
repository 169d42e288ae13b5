"""Voters that recover gave up go on acknowledging writes after they have heard of it. CONTROL=1: they hear as they
start."""

from reclib import CONTROL, Cluster, brief, main, say, sleep, until


def f():
    a = Cluster()
    a.append("s", "before")
    sleep(1)
    a.kill(0)
    sleep(2)
    a.append("s", "beyond")
    a.kill(1, 2)
    a.start(0)
    a.recover(0, "--lock-ttl", "1s", refill=False)
    a.add()
    a.add()
    until(lambda: a.http("append?stream=s", b"new", 0, 3)["status"] == 200, 40, "the new history")
    if not CONTROL:
        a.isolate(1, 2)
    a.start(1, 2)
    sleep(8)
    a.heal()
    sleep(15)
    say(brief(a.attempt("status"), 2500))
    r = a.http("append?stream=t", b"late", 1, 5)
    got = a.http("read-last?stream=t&count=1", node=0)
    kept = [e["text"] for e in got.get("events", [])]
    print(
        "15 s after the heal, expected a given-up voter to refuse an append or the cluster to have it; got HTTP {}, "
        "and the cluster has {}".format(r["status"], kept)
    )
    return r["status"] == 200 and not kept


main(f)
