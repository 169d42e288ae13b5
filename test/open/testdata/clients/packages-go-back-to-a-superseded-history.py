"""A Python client that has written to a recovered cluster has its next append acknowledged by the two nodes that were
given up, which run again while the recovered cluster is down. CONTROL=1: they stay stopped."""

import asyncio
import sys

from userlib import CONTROL, Cluster, main, until


def kill(c, *which):
    for i in which:
        c.nodes[i].kill()
    for i in which:
        c.nodes[i].wait()


async def append_to_both(c):
    sys.path.insert(0, "py")
    from tideline import Tideline, TidelineError

    async with Tideline(",".join(c.addrs), timeout=20) as client:
        await client.append("orders", "in the later history")
        kill(c, 2, 3)
        for i in [] if CONTROL else [0, 1]:
            c.start(i)
        try:
            await client.append("orders", "lost")
        except TidelineError as error:
            print(f"the second append failed: {error}")
            return False
    print("the nodes that were given up acknowledged the second append")
    return True


def f():
    c = Cluster(shards=1)
    kill(c, 0, 1)
    until(lambda: not c.run("recover", "--addr", c.addrs[2], "--lost", ",".join(c.addrs[:2]), check=False).returncode)
    c.addrs.append("127.0.0.1:7414")
    c.start(3)
    c.run("append", "orders", "the recovered cluster serves", "--timeout", "30s")
    return asyncio.run(append_to_both(c))


main(f, ["Python"])
