"""The log is at 89% of --max-bytes. A burst takes the rest, and ages out. Every append is still refused.
CONTROL=1 leaves out the burst."""

import time

from limitlib import fill, limited, megabytes
from storelib import CONTROL, main, wait


def test():
    c = limited()
    assert fill(c, "kept/", 1420) == 1420
    if not CONTROL:
        assert fill(c, "logs/") > 50
    wait("retention", lambda: megabytes() < 28.7)
    time.sleep(15)
    size, taken = megabytes(), fill(c, "logs/", 10)
    print(f"expected 10 appends to be taken with the log at {size:.1f} of 32 MB, got {taken}")
    return taken == 0


main(test)
