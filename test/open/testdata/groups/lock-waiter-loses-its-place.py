import time

from glib import CONTROL, Cluster, main


# CONTROL=1 gives ttl_ms in every call.
def f():
    c = Cluster(7400, 4)
    c.http("lock", {"lock": "l", "ttl_ms": 60000})
    r = c.http("lock", {"lock": "l", "ttl_ms": 2000})
    b = {"lock": "l", "ticket": r["ticket"], "token": r["token"]}
    t = time.time()
    if CONTROL:
        b["ttl_ms"] = 2000
    while time.time() < t + 10 and r["status"] == 200:
        r = c.http("lock", b)
    print(f"after {time.time() - t:.1f} s of repeating at once: {r}")
    return r["status"] == 404


main(f)
