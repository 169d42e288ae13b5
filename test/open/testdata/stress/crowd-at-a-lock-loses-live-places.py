"""Every Lock call fetches and decodes the whole queue twice, so a crowd at one lock costs its square. Calls then take
longer than the TTL, and callers that follow the rules lose their places. Here 6,000 call over HTTP, at three nodes,
with the default TTL. CONTROL=1 spreads the same callers over 500 locks."""

import asyncio
import os
import time

from stresslib import CONTROL, Caller, Cluster, main

COUNT, SECONDS, VALUE = int(os.environ.get("COUNT", 6000)), 50, "v" * int(os.environ.get("VALUE", 200))


def test():
    c = Cluster(8, tls=False)
    lost, holders, slowest, lag = [], [], [0], [0]

    async def contend(i, end):
        await asyncio.sleep(10 * i / COUNT)
        k, place, held = Caller(c, "", i % 3), {}, False
        while time.time() < end:
            sent = time.time()
            r = await k.call("lock", dict(lock=f"job{i % 500 if CONTROL else 0}", value=VALUE, **place))
            slowest[0] = max(slowest[0], time.time() - sent)
            if r.get("code") == "NOT_FOUND":
                lost.append(i)
                holders.extend([i] * held)
                place, held = {}, False
            elif "code" in r:
                await asyncio.sleep(0.5)
            else:
                place, held = dict(ticket=r["ticket"], token=r["token"]), r["held"]
                if held:
                    await asyncio.sleep(sent + 10 / 3 - time.time())

    async def watch_ourselves(end):
        while time.time() < end:
            began = time.time()
            await asyncio.sleep(0.1)
            lag[0] = max(lag[0], time.time() - began)

    async def go(end):
        await asyncio.gather(watch_ourselves(end), *[contend(i, end) for i in range(COUNT)])

    asyncio.run(go(time.time() + SECONDS))
    assert not lost or lag[0] < 2, f"the callers themselves were late by {lag[0]:.1f} s"
    print(
        f"expected: answers within about 3 s, and no live place lost; got: the slowest in {slowest[0]:.1f} s, and "
        f"{len(lost)} places lost, {len(holders)} of them a holder's (callers late by {lag[0]:.1f} s at most, largest "
        f"node {max(c.peak)} MiB)"
    )
    return len(lost) > 0 or bool(c.dead())


main(test)
