"""Nine holders whose network is out for two TTLs lose their leases, and register again. Nine that state a linger keep
theirs, and so do twelve, which are a crowd."""

from reclib import Cluster, Machine, holders, main, sleep


def f():
    cases = [(9, [], 0), (9, ["--linger", "1m"], 9), (12, [], 12)]
    clusters = [Cluster(name) for name in "abc"]
    site = Machine()
    kept = [holders(a, site, n, "5s", *flags) for a, (n, flags, _) in zip(clusters, cases, strict=True)]
    site.cut(*[m for a in clusters for m in a.m])
    sleep(10)
    site.heal()
    broken = False
    for first, (n, flags, want) in zip(kept, cases, strict=True):
        got = first()
        print(f"of {n} holders with {flags}, expected {want} to keep their leases, got {got}")
        broken |= got != want
    return broken


main(f)
