"""Five nodes, four shards. Four disks are lost, among them all three of some shard. The operator recovers, claims the
archive as status advises, and accepts the shard's loss later. Status then names the old era, to be saved. CONTROL=1:
accepts first, and then claims."""

import json

from operatorlib import CONTROL, Cluster, archive, brief, listing, main, say, sleep, until, value


def f():
    url = archive()
    a = Cluster(nodes=5, shards=4, flags=["--archive", url, "--pack-after", "1s", "--retention", "10s"])
    for i in range(12):
        a.run("kv", "put", f"k{i}", "PRECIOUS")
    sleep(45)  # A checkpoint, expiry and a snapshot.
    era = json.loads(a.run("status", "--json").stdout)["nodes"][0]["archive"]["era"]
    homes = [a.replicas(s) for s in range(4)]
    survivor = next(i for i in range(5) if 0 < sum(i in h for h in homes) < 4)
    lost = [i for i in range(5) if i != survivor]
    a.wipe(*lost)
    sleep(3)
    a.recover(survivor, "--lock-ttl", "1s", refill=False)
    a.start(*lost)

    def serves():
        say(brief(a.attempt("accept-loss", "--yes", "--lock-ttl", "1s")))
        return all(a.http(f"get?key=k{i}", timeout=1)["status"] in (200, 404) for i in range(12))

    if CONTROL:
        until(serves, 60, every=2)
    until(lambda: "archive is held" in a.attempt("status").stdout, 40)
    sleep(5)
    say(a.attempt("status").stdout)

    def save(name):
        return brief(a.attempt("backup", name, "--from-archive", url, "--era", era), 900)

    before = save("before.tlb")
    assert "and 12 saved" in before, before
    say(brief(a.run("archive", "claim", "--yes")))
    sleep(25)
    say(listing())
    until(serves, 60, every=2)
    named = until(lambda: "archive discard" in a.attempt("status").stdout, 25, None, 0.5)
    sleep(5)
    after = save("after.tlb")
    say(a.attempt("status").stdout, listing())
    print(
        "the cluster has {} of 12 values\nbefore the claim: {}\nafter it: {}\nstatus named the era: {}".format(
            sum(bool(value(a, f"k{i}")) for i in range(12)), before, after, bool(named)
        )
    )
    return not after.startswith("exit 0") or "and 12 saved" not in after


main(f, limit=260)
