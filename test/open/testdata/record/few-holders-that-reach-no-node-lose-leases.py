"""Nine holders whose network is out for two TTLs lose their leases. CONTROL=1: twelve, which are a crowd."""

from reclib import CONTROL, Cluster, Machine, holders, main, sleep


def f():
    a = Cluster()
    site = Machine()
    n = 12 if CONTROL else 9
    kept = holders(a, site, n, "5s")
    site.cut(*a.m)
    sleep(10)
    site.heal()
    sleep(8)
    print(f"expected {n} live holders to keep their leases, got {kept()}")
    return kept() != n


main(f)
