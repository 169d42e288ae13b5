"""The Python programs of tester t2's scripts."""

import asyncio
import collections
import os
import sys
import time

from tideline import Tideline, TidelineError

ADDR, DIRECT, BIN = (os.environ[name] for name in ("ADDR", "DIRECT", "BIN"))
CONTROL = os.environ.get("CONTROL") == "1"


def ready():
    open("ready-Python", "w").close()


async def traffic(client, streams, every):
    """Appends to each stream in turn until the file "done" is there. Returns (stream, began, took, error) for each."""
    results, tasks = [], []

    async def one(stream):
        began = time.time()
        try:
            await client.append(stream, "x" * 100)
            results.append((stream, began, time.time() - began, None))
        except TidelineError as error:
            results.append((stream, began, time.time() - began, f"{type(error).__name__} {error}"[:150]))

    await client.append("py-first", "x")
    ready()
    while not os.path.exists("done"):  # noqa: ASYNC240
        tasks += [asyncio.create_task(one(stream)) for stream in streams]
        await asyncio.sleep(every)
    await asyncio.wait(tasks)
    return results


async def quota(client):
    orders = [r for r in await traffic(client, ["logs/py", "orders/py"], 0.1) if r[0] == "orders/py"]
    failed, slowest = collections.Counter(r[3] for r in orders if r[3]), max(r[2] for r in orders)
    return (
        bool(failed) or slowest > 5,
        f"{failed.total()} of {len(orders)} failed, the slowest took {slowest:.1f} s {failed.most_common(3)}",
    )


# MORE


async def main():
    bug, text = await globals()[sys.argv[1]](Tideline(ADDR, timeout=float(os.environ.get("CALL_TIMEOUT", 30))))
    print("BUG" if bug else "OK", text, flush=True)
    os._exit(0)


asyncio.run(main())
