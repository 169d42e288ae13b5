"""A stream fills the disks and is deleted. Its events never leave them, and appends stay refused.
CONTROL=1 leaves the disks with plenty of room."""

import base64
import contextlib
import glob
import os
import time
from pathlib import Path

from storelib import CONTROL, Cluster, main

MB = 1 << 20


def free(i):
    s = os.statvfs(f"d{i}")
    return s.f_bavail * s.f_frsize


def test():
    c = Cluster(2, flags=["--pack-after", "2s"], tmpfs="256m")  # The reserve is 32 MiB.
    for i in range(3):
        if not CONTROL:  # This stands for the older history. Nothing is refused yet.
            with open(f"d{i}/other", "wb") as f:
                os.posix_fallocate(f.fileno(), 0, free(i) - 47 * MB)
    time.sleep(1)
    needle, stored = os.urandom(32), 0
    for _ in range(200):
        r = c.post("append", stream="runaway", events=[base64.b64encode(needle + os.urandom(100000)).decode()])
        if r.get("code") == "RESOURCE_EXHAUSTED":
            break
        stored += "code" not in r
        time.sleep(0.02)
    assert stored > 50, r

    def copies():
        n = 0
        for f in glob.glob("d?/log/*") + glob.glob("d?/packs/*/*"):
            with contextlib.suppress(OSError):
                n += Path(f).read_bytes().count(needle)
        return n

    assert copies()
    c.ok("delete-stream", stream="runaway")
    began = time.time()
    while copies() and time.time() - began < 110:
        time.sleep(2)
    time.sleep(2)
    left, answer = copies(), c.post("append", stream="next", text="x").get("code", "OK")
    print(
        f"expected no deleted event on the disks within 24 s and a minute, got {left} copies of {stored} events after "
        f"{time.time() - began:.0f} s, and {answer} for a new append"
    )
    return left > 0


main(test)
