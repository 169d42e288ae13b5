"""Python holders whose event loops take a second a turn keep their leases through rolling restarts.
With CONTROL=1 a turn takes a tenth of that."""

import os
import subprocess
import sys
import time

from userlib import CONTROL, Cluster, main, touch, until, verdict

HOLDERS, ROUNDS = 8, 3

HOLDER = """
import asyncio, os, sys, time, tideline

async def hold(name, turn):
    lease = await tideline.Tideline().register("workers", name, ttl=10, linger=0)
    ended = asyncio.create_task(lease.ended())
    open("ready-" + name, "w").close()
    while not ended.done() and not os.path.exists("over"):
        time.sleep(turn)
        await asyncio.sleep(0)
    print(f"BUG: {ended.result()}" if ended.done() else "OK", flush=True)
    os._exit(0)

asyncio.run(hold(sys.argv[1], float(sys.argv[2])))
"""


def shows() -> bool:
    c = Cluster()
    env = dict(os.environ, PYTHONPATH="py", TIDELINE_ADDR=c.all)
    holders = {}
    for name in map(str, range(HOLDERS)):
        command = [sys.executable, "-c", HOLDER, name, "0.1" if CONTROL else "1"]
        holders[name] = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True)
    until(lambda: all(os.path.exists("ready-" + name) for name in holders))
    for i in list(c.nodes) * ROUNDS:
        if any(holder.poll() is not None for holder in holders.values()):
            break
        c.nodes[i].terminate()
        c.nodes[i].wait()
        c.start(i)
        c.well()
        time.sleep(3)
    touch("over")
    return verdict("every lease to be kept", holders)


main(shows, ["Python"])
