"""One bit flips in a pack, and repair ends. A stream of that block is deleted later, and its events stay in the file
for good. CONTROL=1 flips no bit."""

import base64
import glob
import os
import time
from pathlib import Path

from storelib import CONTROL, Cluster, main, wait


def test():
    c = Cluster(1, flags=["--pack-after", "1s"])
    secrets = [os.urandom(200) for _ in range(5)]

    def append(stream, events):
        c.ok("append", stream=stream, events=[base64.b64encode(e).decode() for e in events])

    for user in range(10, 100):
        append(f"user/{user}", secrets if user == 17 else [os.urandom(1000) for _ in range(5)])

    def holders():
        found = {}
        for f in glob.glob("d?/log/*") + glob.glob("d?/packs/0*/*"):
            try:
                data = Path(f).read_bytes()
            except OSError:
                continue
            if any(s in data for s in secrets):
                found[f] = sum(s in data for s in secrets)
        return found

    wait("packing", lambda: sorted(f[:8] for f in holders()) == ["d0/packs", "d1/packs", "d2/packs"])
    time.sleep(2)
    c.stop(0)
    if not CONTROL:
        with open(min(holders()), "r+b") as f:
            at = f.read().index(secrets[0])
            f.seek(at)
            f.write(bytes([secrets[0][0] ^ 1]))
    c.start(0)
    time.sleep(3)
    c.well()
    assert [base64.b64decode(e["data"]) for e in c.read(stream="user/17")[0]] == secrets
    c.ok("delete-stream", stream="user/17")
    began = time.time()
    while holders() and time.time() - began < 90:
        time.sleep(2)
    left = holders()
    c.well()
    print(
        "expected no deleted event on the disks within 12 s and a minute, got {} after {:.0f} s, and a clean "
        "status".format(left or "none", time.time() - began)
    )
    return bool(left)


main(test)
