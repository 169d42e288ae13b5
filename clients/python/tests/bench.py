"""Measures single appends of 100 bytes from one process, and reads every one back."""

import asyncio
import random
import time
import uuid

from tideline import Tideline, api

SECONDS, CALLERS, STREAMS = 10, 2000, 1000


async def main():
    names, counts = [f"bench/{uuid.uuid4()}" for _ in range(STREAMS)], [0] * STREAMS

    async def caller():
        while time.monotonic() - began < SECONDS:
            stream = int(STREAMS * random.random() ** 4)  # The busiest gets 18%.
            counts[stream] += 1
            await client.append(names[stream], b"%100d" % counts[stream])

    async with Tideline() as client:
        await client.read(names[0])
        began, cpu_before = time.monotonic(), time.process_time()
        await asyncio.gather(*(caller() for _ in range(CALLERS)))
        seconds, cpu = time.monotonic() - began, time.process_time() - cpu_before

        for name, count in zip(names, counts, strict=True):
            page, read = api.ReadResponse(more=True), []
            while page.more:
                page = await client.read(name, after=page.cursor)
                read += (int(event.data) for event in page.events)
            assert read == list(range(1, count + 1)), name
    print(f"python: {sum(counts) / seconds:.0f} appends/s, {cpu / sum(counts) * 1e6:.1f} us of CPU each")


asyncio.run(main())
