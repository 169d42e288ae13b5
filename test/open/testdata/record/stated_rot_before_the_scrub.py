"""Two disks have rot that no scrub has reached, and the third is wiped. What that loses is reported, by the read and by
status, and no event is changed or skipped. CONTROL=1: no rot, and so no loss."""

import glob
import uuid

from reclib import CONTROL, Cluster, flip, main, sleep, until


def f():
    a = Cluster(flags=["--pack-after", "1s"])
    events = [uuid.uuid4().hex for i in range(100)]
    a.append("s", *events)
    until(lambda: len(glob.glob("a?/packs/*/*.pack")) == 3 and not glob.glob("a?/log/*.log"), 30, None)
    sleep(3)
    for p in [] if CONTROL else glob.glob("a[01]/packs/*/*.pack"):
        flip(p)
    a.wipe(2)
    a.start(2)
    sleep(8)
    for i in 0, 1:
        a.stop(i)
        a.start(i)
        sleep(3)
    got, err = a.read("s")
    clean = a.clean()
    print(f"got {len(got)} of 100 events. Status passes: {clean}. {err}")
    reported = err and not clean and got == events[: len(got)]
    return got != events and (CONTROL or not reported)


main(f)
