"""Each WatchLock call keeps its own copy of the lock's queue, and its token is charged nothing for that. One token with
64 MiB opens 900 of them on a lock that has 3,000 contenders, one after another, and reads all that comes. CONTROL=1
opens as many plain watches of the same instances instead."""

import asyncio
import time

from stresslib import CONTROL, Caller, Cluster, callers, main

CONTENDERS, WATCHERS, BUDGET = 3000, 900, 64


def test():
    c = Cluster(8, flags=["--max-token-memory", f"{BUDGET}MiB"], cap=4000)
    writer, reader = c.token("writer", "--read", "a/", "--write", "a/"), c.token("reader", "--read", "a/")

    async def queue(k, i):
        for j in range(i, CONTENDERS, 20):  # What Lock stores, without its wait.
            r = await k.call(
                "register",
                {
                    "registration": dict(
                        service="a/job#lock",
                        instance=f"ticket-{j:016d}",
                        ttl_ms=600000,
                        linger_ms=0,
                        meta={"value": "10.0.0.7:8080"},
                    )
                },
            )
            assert "code" not in r, r

    async def drain(k):
        while await k.r.read(1 << 16):
            pass

    async def go():
        await asyncio.gather(*[queue(k, i) for i, k in enumerate(await callers(c, writer, 20))])
        before, held, end = c.live(0), [], time.time() + 100
        while len(held) < WATCHERS and c.rss(0) < 2500 and time.time() < end:
            k = await Caller(c, reader).dial()
            k.send("watch?service=a/job%23lock" if CONTROL else "watch-lock?lock=a/job")
            if b" 200 " not in (await k.r.readuntil(b"\r\n\r\n"))[:14]:
                break  # A refusal is fine.
            tail = b""
            while b"}\n\n" not in tail:
                tail = tail[-2:] + await k.r.read(1 << 16)
            held.append(asyncio.ensure_future(drain(k)))
        return len(held), c.live(0) - before

    count, grown = asyncio.run(go())
    print(
        f"expected: a token with {BUDGET} MiB is refused before it holds {4 * BUDGET}; got: {count} watches hold "
        f"{grown} MiB of live heap ({c.peak[0]} MiB resident)"
    )
    return grown > 4 * BUDGET


main(test)
