"""The Python programs of the scripts in this folder."""

import asyncio
import os
import subprocess
import sys
import time

from tideline import Tideline, TidelineError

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


async def main():
    bug, text = await globals()[sys.argv[1]](Tideline(DIRECT))
    print("BUG" if bug else "OK", text, flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main())
