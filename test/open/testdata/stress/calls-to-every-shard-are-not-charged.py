"""Mark, which any token may call, holds a request for each shard, and is charged only as one call. So are ListValues
and ListFences. A token with 64 MiB that may only read makes 1,000 at once, on 1,024 shards. CONTROL=1 makes look-ups by
prefix instead, which ask every shard too, and are charged for that."""

import asyncio
import contextlib
import http.client
import os
import time

from stresslib import CONTROL, Cluster, callers, main

BUDGET = 64
ROUTE = os.environ.get("ROUTE", "discover?prefix=a/" if CONTROL else "mark")


def test():
    c = Cluster(1024, flags=["--max-token-memory", f"{BUDGET}MiB"], cap=3500)
    t = c.token("a", "--read", "a/")
    before, samples = c.live(0), [0]

    async def go():
        all = await callers(c, t, 1000)
        end = time.time() + 15

        async def call(k):
            while time.time() < end and not c.capped:
                if "code" in await k.call(ROUTE):
                    await asyncio.sleep(1)

        def sample():
            while time.time() < end and not c.capped:
                with contextlib.suppress(OSError, IndexError, http.client.HTTPException):
                    samples.append(c.live(0) - before)
                time.sleep(1)

        await asyncio.gather(asyncio.to_thread(sample), *[call(k) for k in all])

    asyncio.run(go())
    print(
        f"expected: a token with {BUDGET} MiB holds under {6 * BUDGET}; got: {max(samples)} MiB of live heap "
        f"({c.peak[0]} MiB resident)"
    )
    return max(samples) > 6 * BUDGET or bool(c.capped)


main(test)
