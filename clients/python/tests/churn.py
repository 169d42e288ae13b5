"""Works through faults until SIGUSR2, and prints each outcome. test/tools/packages_churn_test.go checks them."""

import asyncio
import itertools
import os
import random
import signal
import time
from collections.abc import Awaitable

from tideline import Event, RefusedError, Tideline, TidelineError

WATCHES, WRITTEN = 2000, 50
dice, numbers = random.Random(int(os.environ["SEED"])), itertools.count()


async def note(kind: str, name: str, text: str, write: Awaitable[object]) -> bool:
    try:
        await write
    except TidelineError as error:
        print(kind, name, text, "refused" if isinstance(error, RefusedError) else "unknown")
        return False
    print(kind, name, text, "acknowledged")
    return True


async def append(client: Tideline, i: int, prefix: str = "") -> bool:
    async def write() -> None:
        await client.append(stream, text)

    stream, text = f"churn/{i}", f"{prefix}{next(numbers)}"
    return await note("append", stream, text, write())


async def close_at_random(over: asyncio.Event) -> None:
    async def work() -> None:
        while await append(client, dice.randrange(WRITTEN)):
            key = f"churn/{next(numbers)}"
            await note("put", key, "x", client.put(key, "x"))

    while not over.is_set():
        async with Tideline(timeout=2) as client:
            working = asyncio.gather(work(), work())
            await asyncio.sleep(dice.random())
        await working


async def be_slow(over: asyncio.Event) -> None:
    most = 0
    while not over.is_set():
        turn, until = dice.choice([0, 0.005, 0.03, 0.1]), time.monotonic() + 2
        while time.monotonic() < until:
            time.sleep(turn)  # noqa: ASYNC251
            await asyncio.sleep(0 if turn else 0.05)
        most = max(most, len(os.listdir("/proc/self/fd")))
    print("descriptors", most)


async def main() -> None:
    over, begun, ended = asyncio.Event(), asyncio.Semaphore(0), asyncio.Semaphore(0)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, over.set)

    async def follow(stream: str) -> None:
        events = client.watch(stream, since="oldest")
        await anext(events)
        begun.release()
        async for event in events:
            if event.type != Event.PROGRESS:
                print("watched", stream, event.data.decode() or Event.Type.Name(event.type))
            if event.data.startswith(b"last"):
                return ended.release()

    async def append_steadily() -> None:
        appends = []
        while not over.is_set():
            appends.append(asyncio.create_task(append(client, dice.randrange(WRITTEN))))
            await asyncio.sleep(0.02)
        await asyncio.gather(*appends)

    async def end(i: int) -> None:
        while not await append(client, i, "last"):
            pass

    async with Tideline(timeout=60) as client:
        watches = [asyncio.create_task(follow(f"churn/{i}")) for i in range(WATCHES)]
        for _ in watches:
            await begun.acquire()
        print("ready", flush=True)
        await asyncio.gather(be_slow(over), append_steadily(), close_at_random(over), close_at_random(over))
        await asyncio.gather(*map(end, range(WRITTEN)))
        for _ in range(WRITTEN):
            await ended.acquire()
        for watch in watches:
            watch.cancel()
    print("all done")


asyncio.run(main())
