"""A shard's three disks are replaced by empty ones. One is then found and put back, as "Data is lost" says, but without
its identity files, as "Histories" says to add a disk again. All else on it is sound. CONTROL=1 puts it back with
them."""

import os
import time

from opslib import CONTROL, Cluster, Refused, main, until


def f():
    c = Cluster(7400, 16, "--retention", "4s", nodes=6)  # So that the values soon are older than the retention.
    c.run("namespace", "set", "orders/", "--retention", "forever")
    for i in range(100):
        c.append(f"orders/{i}", "paid")
        c.post("put", key=f"k/{i}", text="v")
    for i in range(100):
        c.append(f"clock/{i}", "x")
    until(lambda: not c.get("streams", prefix="clock/")["streams"], 60, "the retention to pass")
    time.sleep(5)
    c.well()
    s = c.get("status", shards="true")
    voters = {n["address"] for n in s["nodes"] if n["voter"]}
    lost = next(x["homes"] for x in s["shard_list"] if len(voters & set(x["homes"])) < 2)
    a = lost[0]
    c.kill(*lost)
    os.rename(c.dir(a), "found")
    c.wipe(*lost)
    for x in lost:
        c.start(x)
    until(lambda: "add --yes" in c.run("accept-loss", check=False).said, 40, "a loss")
    c.stop(a)
    c.wipe(a)
    os.rename("found", c.dir(a))
    if not CONTROL:
        for n in "01":
            os.remove(c.dir(a) + "/identity." + n)
    c.start(a)
    time.sleep(10)

    def mended():
        c.run("accept-loss", "--yes", "--lock-ttl", "0", check=False)
        time.sleep(6)
        return c.run("status", "--check", check=False).returncode == 0

    until(mended, 70, "a clean status")

    def has(route, **fields):
        try:
            return c.get(route, **fields).get("events") != []
        except Refused as e:
            assert e.code in ("NOT_FOUND", "DATA_LOSS"), e
            return False

    got = (
        sum(has("get", key=f"k/{i}") for i in range(100)),
        sum(has("read", stream=f"orders/{i}") for i in range(100)),
    )
    print("expected 100 values and 100 events, since a disk has them all; got {} values and {} events".format(*(got)))
    return got != (100, 100)


main(f)
