"""The Python programs of the scripts in this folder."""

import asyncio
import os
import subprocess
import sys
import time

from tideline import Tideline, TidelineError, api

ADDR, DIRECT, BIN = (os.environ[name] for name in ("ADDR", "DIRECT", "BIN"))
CONTROL = os.environ.get("CONTROL") == "1"


def cli(*args):
    subprocess.run([BIN, *args, "--addr", DIRECT], check=True, capture_output=True)


async def outcome(call, success):
    try:
        await call
        return success
    except (TidelineError, TimeoutError) as error:
        return type(error).__name__


def in_child():
    async def work():
        async with Tideline(ADDR, timeout=3) as own:
            return await outcome(own.append("child", "x"), "stored")

    try:
        return asyncio.run(work())
    except Exception as error:  # A clear refusal to work after a fork is fine.
        return type(error).__name__


async def busy(direct):
    """32 tasks compute for 30 ms at a time, while the script restarts the nodes in turn. The control has one task."""

    async def compute():
        while True:
            time.sleep(0.03)  # noqa: ASYNC251
            await asyncio.sleep(0)

    lease = await direct.register("py-worker", "a")
    [asyncio.create_task(compute()) for _ in range(1 if CONTROL else 32)]
    await direct.append("py", "before")
    open("ready-Python", "w").close()  # noqa: ASYNC230
    while not os.path.exists("done"):  # noqa: ASYNC110, ASYNC240
        await asyncio.sleep(0.1)
    append, get = await asyncio.gather(
        outcome(direct.append("py", "after"), "done"), outcome(direct.get("key"), "done")
    )
    return (append, get) != (
        "done",
        "done",
    ), f"append {append}, get {get}, lease {lease.error.code if lease.error else 'kept'}"


async def hold(_):
    """Holds a lease of 3 s through ADDR for 10 s."""
    lease = await Tideline(ADDR).register("py-holder", "a", ttl=3)
    open("ready-Python", "w").close()  # noqa: ASYNC230
    began = time.monotonic()
    while (held := time.monotonic() - began) < 10:
        if not lease.remaining:
            return True, f"{lease.error or 'at risk'} after {held:.1f} s"
        await asyncio.sleep(0.01)
    return False, "held"


async def close(direct):
    """A handler closes its own client at the third event of a batch."""
    client, reached = Tideline(ADDR), asyncio.Event()

    async def handle(event):
        if event.data == b"last":
            reached.set()
            await (asyncio.Future() if CONTROL else client.close())

    await direct.append("jobs/a", "one", "two", "last")
    member = asyncio.create_task(client.consume("workers", "jobs/", handle, ttl=600))
    await reached.wait()
    if CONTROL:
        await client.close()
    await asyncio.gather(member, return_exceptions=True)
    await asyncio.sleep(3)  # A leave has 2 s.
    [group] = (await direct.call("Groups", api.GroupsRequest(group="workers"), api.GroupsResponse)).groups
    return bool(group.members), f"{len(group.members)} members, {group.lag.events} events unacknowledged"


FAREWELL = """import asyncio, os, tideline
async def main():
    client, begun = tideline.Tideline(os.environ["ADDR"], timeout=3), asyncio.Event()
    async def work():
        try:
            begun.set()
            await asyncio.Future()
        finally:
            await client.append("audit", "ended")
    await client.get("key")
    task = asyncio.create_task(work())
    await begun.wait()
    if os.environ.get("CONTROL") == "1":
        task.cancel()
        await asyncio.wait([task])
    print(flush=True)
asyncio.run(main())"""


async def farewell(_):
    """A program's task appends in its `finally` when `asyncio.run` ends. Its client's timeout is 3 s."""
    program = await asyncio.create_subprocess_exec(sys.executable, "-B", "-c", FAREWELL, stdout=subprocess.PIPE)
    assert await program.stdout.readline()
    try:
        return False, f"exit status {await asyncio.wait_for(program.wait(), 10)}"
    except TimeoutError:
        program.kill()
        return True, "still running 10 s after its main function returned"


async def main():
    bug, text = await globals()[sys.argv[1]](Tideline(DIRECT))
    print("BUG" if bug else "OK", text, flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main())
