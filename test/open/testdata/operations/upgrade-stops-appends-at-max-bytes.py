"""A cluster of b18acb5 has --max-bytes, and never had a token. Its epoch store was once rebuilt by accept-loss. It is
upgraded as the changelog says. CONTROL=1 leaves out the rebuild. OLD_BINARY names b18acb5's binary, which is otherwise
built from the repository."""

import base64
import os
import time

from opslib import BIN, CONTROL, Cluster, Refused, main, old_binary, until


def f():
    c = Cluster(7400, 4, "--max-bytes", "64MiB", binary=old_binary(), init=False)
    c.run("append", "first", "event")
    if not CONTROL:
        lost = c.addrs[1:]
        c.kill(*lost)
        c.wipe(*lost)
        for a in lost:
            c.start(a)

        def mended():
            time.sleep(3)
            c.run("accept-loss", "--yes", check=False)
            return c.run("status", "--check", check=False).returncode == 0

        until(mended, 60, "a clean status")
    c.stop()
    c.bin = BIN
    for a in c.addrs:
        c.start(a)
    c.well()
    c.run("upgrade", "finish")
    for i in range(300):
        try:
            c.post("append", stream=f"logs/{i}", events=[base64.b64encode(os.urandom(400000)).decode()])
            time.sleep(0.05)
        except Refused as e:
            assert e.code == "RESOURCE_EXHAUSTED", e
            print(
                "expected the oldest events to go, as before the upgrade; got append {} {!s:.70}".format(
                    i, e.body["message"]
                )
            )
            return True
    print("expected the oldest events to go, as before the upgrade; got 120 MB appended")


main(f)
