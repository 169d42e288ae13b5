"""In the middle of an upgrade, the older release's accept-loss leaves a value that has gone back served as sure.
CONTROL=1: the upgrade is finished first, as this release's command demands."""

import os
import signal

from reclib import BIN, CONTROL, Cluster, Machine, main, sleep, until

RELEASED = os.environ["RELEASED"]


def found() -> tuple[Cluster, list[int]]:
    """A cluster, and its shard's replicas, of which at most one votes."""
    machines = [Machine() for _ in range(7)]
    for attempt in range(20):
        c = Cluster(f"a{attempt}-", machines=machines, flags=["--suspicion", "2s"], binary=RELEASED)
        voters = {c.addrs.index(n["address"]) for n in c.ok("status")["nodes"] if n["voter"]}
        if len(voters & set(c.replicas())) <= 1:
            return c, sorted(set(range(len(machines))) - voters - set(c.replicas()))
        c.kill()
    raise Exception("the shard is always on the voters")


def run() -> bool:
    c, bystanders = found()
    c.bin = BIN
    for i in range(len(c.m)) if CONTROL else bystanders[:1]:
        c.stop(i)
        c.start(i)
        c.well()
    if CONTROL:
        c.run("upgrade", "finish")
    else:
        c.bin = RELEASED
    c.run("kv", "put", "key", "old")
    sleep(1)
    *lost, behind = c.replicas()
    c.send(signal.SIGSTOP, behind)
    c.ok("put", {"key": "key", "text": "new"}, node=lost[0])
    c.kill(behind, *lost)
    c.wipe(*lost)
    c.start(behind, *lost)
    until(lambda: "given these up" in c.attempt("accept-loss", "--yes", "--lock-ttl", "1ms").stderr, 60, "a loss", 0.5)
    until(lambda: not c.attempt("append", "s", "x").returncode, 60, "the shard to serve")
    got = c.http("get?key=key", node=bystanders[0])
    print(got)
    return got.get("text") == "old" and not got.get("unsure")


main(run)
