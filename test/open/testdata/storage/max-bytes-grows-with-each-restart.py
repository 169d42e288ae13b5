"""A log that is at --max-bytes takes another eighth of it after each rolling restart. CONTROL=1 restarts nothing."""

import time

from limitlib import fill, limited, megabytes
from storelib import CONTROL, main


def test():
    c = limited()
    fill(c, "kept/")
    for _ in range(4):
        for i in range(0 if CONTROL else 3):
            c.stop(i)
            c.start(i)
            time.sleep(2)
        fill(c, "kept/")
    time.sleep(5)
    size = megabytes()
    print(f"expected a log of about 32 MB at most, got {size:.1f}")
    return size > 37


main(test)
