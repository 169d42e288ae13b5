import time

from glib import CONTROL, Cluster, main, text


# CONTROL=1 begins both before the outage.
def f():
    c = Cluster(7400, 4)
    c.run("group", "create", "g", "--streams", "o/")
    c.http("lock", {"lock": "l", "ttl_ms": 120000})

    def begin():
        return [c.bg("consume", "g", "--streams", "o/", "--", "cat"), c.bg("lock", "l", "--", "true")]

    if CONTROL:
        ps = begin()
        time.sleep(2)
    for a in c.addrs[1:]:
        c.p[a].kill()
        c.p[a].wait()
    if not CONTROL:
        ps = begin()
    time.sleep(35)
    codes = [p.poll() for p in ps]
    print("exit codes of consume and lock after 35 s without a majority: {} {!r}".format(codes, text("bg.log")[-600:]))
    return any(codes)


main(f)
