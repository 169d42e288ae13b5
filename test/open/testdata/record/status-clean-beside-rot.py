"""Status passes while two disks have rot that no scrub has reached, and replacing the third loses events. CONTROL=1: no
rot."""

import glob
import uuid

from reclib import CONTROL, Cluster, flip, main, sleep, until


def f():
    a = Cluster(flags=["--pack-after", "1s"])
    a.append("s", *[uuid.uuid4().hex for i in range(100)])
    until(lambda: len(glob.glob("a?/packs/*/*.pack")) == 3 and not glob.glob("a?/log/*.log"), 30, None)
    sleep(3)
    for p in [] if CONTROL else glob.glob("a[01]/packs/*/*.pack"):
        flip(p)
    sleep(5)
    if not a.clean():
        print("status names the damage")
        return False
    a.wipe(2)
    a.start(2)
    sleep(8)
    for i in 0, 1:
        a.stop(i)
        a.start(i)
        sleep(3)
    got, err = a.read("s")
    print(f"status passed, so a disk was replaced. Expected 100 events, got {len(got)}. {err}")
    return len(got) != 100


main(f)
