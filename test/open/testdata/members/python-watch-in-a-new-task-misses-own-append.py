# Run from a checkout, with a python3 that has grpc_tools. The first event is asked for in a task, and then the same
# client appends. CONTROL=1 yields to the event loop once in between.
import asyncio
import os
import shutil
import subprocess
import sys

from memberlib import CONTROL, Cluster, main


def f():
    root = os.environ["PWD"]
    shutil.copytree(root + "/clients/python/src", "py")
    sys.path.insert(0, os.path.abspath("py"))
    for folder, name in ("api", "tideline"), ("clients/proto", "status"):
        subprocess.run(
            [
                sys.executable,
                "-m",
                "grpc_tools.protoc",
                f"-Itideline={root}/{folder}",
                "--python_out=py",
                f"tideline/{name}.proto",
            ],
            check=True,
        )
    c = Cluster(7400, 6)
    from tideline import Event, Tideline

    async def run():
        missed = 0
        async with Tideline(c.all) as t:
            for i in range(300):
                w = t.watch(streams=f"r/{i}/")
                first = asyncio.ensure_future(anext(w))
                if CONTROL:
                    await asyncio.sleep(0)
                await t.append(f"r/{i}/a", "1")
                e = await first
                await t.append(f"r/{i}/a", "2")
                while e.type != Event.APPENDED:
                    e = await anext(w)
                missed += e.data != b"1"
                await w.aclose()
        return missed

    n = asyncio.run(run())
    print(f"{n} of 300 watches missed the client's own append")
    return n > 0


main(f)
