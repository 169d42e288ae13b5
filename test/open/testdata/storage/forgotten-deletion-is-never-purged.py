"""A stream is deleted, and a quota's floor passes the deletion before its purge is due. The shard forgets the
deletion, and the events stay on every disk. CONTROL=1 stays under the quota."""

import base64
import contextlib
import glob
import os
import time
from pathlib import Path

from storelib import CONTROL, Cluster, main, wait


def test():
    c = Cluster(1, flags=["--pack-after", "4s"])
    secret = os.urandom(200)
    c.run("namespace", "set", "logs/", "--quota", "100KB", "--when-full", "trim", "--yes")

    def holders():
        found = []
        for f in glob.glob("d?/log/*") + glob.glob("d?/packs/0*/*"):
            with contextlib.suppress(OSError):
                found += [f[:8]] * (secret in Path(f).read_bytes())
        return sorted(found)

    c.ok("append", stream="logs/user-17", events=[base64.b64encode(secret).decode()])
    c.ok("delete-stream", stream="logs/user-17")
    began = time.time()
    for _ in range(90):
        c.ok("append", stream="logs/other", text="x" * 1000)
    wait("packing", lambda: holders() == ["d0/packs", "d1/packs", "d2/packs"], 9)
    for _ in range(1 if CONTROL else 20):
        c.ok("append", stream="logs/other", text="x" * 1000)
    while holders() and time.time() - began < 120:
        c.ok("append", stream="elsewhere", text="x")
        time.sleep(2)
    left = holders()
    print(
        f"expected the deleted event on no disk within 48 s and a minute, got it on {len(left)} after "
        f"{time.time() - began:.0f} s"
    )
    return bool(left)


main(test)
