"""Shared by the two scripts about --max-bytes: a cluster whose limit refuses events."""

import base64
import os
import random
import subprocess
import time

from storelib import Cluster


def limited():
    c = Cluster(6, flags=["--max-bytes", "32MB", "--pack-after", "2s"])
    c.run("namespace", "set", "logs/", "--retention", "5s")
    return c


def megabytes():
    """The size of the first node's log and packs."""
    return (
        int(subprocess.run(["du", "-sbc", "d0/log", "d0/packs"], capture_output=True, text=True).stdout.split()[-2])
        / 1e6
    )


def fill(c, prefix, most=2000):
    """Appends events of 20 kB until they are refused, and returns how many were taken."""
    taken = refused = 0
    while refused < 30 and taken < most:
        r = c.post(
            "append", stream=prefix + str(random.randrange(100)), events=[base64.b64encode(os.urandom(20000)).decode()]
        )
        taken, refused = (taken, refused + 1) if "code" in r else (taken + 1, 0)
        time.sleep(0.004)
    time.sleep(3)
    return taken
