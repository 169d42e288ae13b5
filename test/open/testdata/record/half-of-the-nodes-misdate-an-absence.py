"""Four nodes split in halves for 25 s. The cut then moves to one node and its holders, as its partner restarts. They
lose their leases. CONTROL=1: no restart."""

from reclib import CONTROL, Cluster, Machine, holders, main, sleep


def f():
    a = Cluster(nodes=4)
    site = Machine()
    kept = holders(a, site, 3, "5s")
    w, x, y = a.replicas()
    z = 6 - w - x - y
    a.m[z].cut(a.m[w], a.m[x])
    a.m[y].cut(a.m[w], a.m[x])
    sleep(25)
    a.m[z].cut(a.m[y])
    site.cut(a.m[w], a.m[x], a.m[y])
    if not CONTROL:
        a.kill(y)
        a.start(y)
    a.m[y].heal()
    sleep(20)
    site.heal()
    a.heal()
    a.well()
    sleep(3)
    print(f"expected 3 live holders to keep their leases, got {kept()}")
    return kept() != 3


main(f)
