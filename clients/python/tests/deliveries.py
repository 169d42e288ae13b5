"""Measures what one watch delivers to a process whose 200 callers append events of 350 bytes. It reads a backlog."""

import asyncio
import time
import uuid

from tideline import Event, Tideline

EVENTS, BATCH, CALLERS, LONGEST = 600_000, 500, 200, 15


async def main() -> None:
    stream, appended, read = f"bench/{uuid.uuid4()}", 0, 0

    async def caller(name: int) -> None:
        nonlocal appended
        while True:
            await client.append(f"{stream}/{name}", bytes(350))
            appended += 1

    async with Tideline() as client:
        for first in range(0, EVENTS, BATCH):
            await client.append(stream, *(b"%-350d" % (first + i) for i in range(BATCH)))
        began, callers = time.monotonic(), [asyncio.create_task(caller(name)) for name in range(CALLERS)]
        async for event in client.watch(stream, since="oldest"):
            if event.type == Event.APPENDED:
                assert int(event.data[:8]) == read
                read += 1
            if read == EVENTS or time.monotonic() - began > LONGEST:
                break
        seconds = time.monotonic() - began
        for task in callers:
            task.cancel()
    print(f"python: {read / seconds:.0f} deliveries/s, beside {appended / seconds:.0f} appends/s")


asyncio.run(main())
