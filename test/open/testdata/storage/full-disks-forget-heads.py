"""Another program takes all the room on the three disks for 25 s. Afterwards a finished stream can begin again, and
status is clean. CONTROL=1 fills only two of the disks."""

import os
import random
import threading
import time

from storelib import CONTROL, Cluster, main, wait


def test():
    c = Cluster(1, flags=["--pack-after", "1s", "--retention", "3s"], tmpfs="128m")
    heads = {s: c.ok("append", stream=s, text="done", if_last="")["cursor"] for s in ("finished", "idle")}

    def load():
        while True:
            c.post("append", ms=500, stream="other", text="x" * 3000)
            c.post("save-cursor", ms=500, name=f"c{random.randrange(10**9)}", cursor=heads["idle"])
            time.sleep(0.02)

    threading.Thread(target=load, daemon=True).start()
    wait("retention", lambda: not c.get("read", stream="finished").get("events"))
    time.sleep(8)
    assert c.post("append", stream="finished", text="again", if_last="").get("code") == "FAILED_PRECONDITION"
    end = time.time() + 25

    def fill(i):
        f = os.open(f"d{i}/other", os.O_WRONLY | os.O_CREAT)
        while time.time() < end:
            try:
                os.write(f, bytes(1 << 20))
            except OSError:
                time.sleep(0.002)
        os.close(f)
        os.remove(f"d{i}/other")

    threads = [threading.Thread(target=fill, args=(i,)) for i in range(2 if CONTROL else 3)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    time.sleep(7)
    c.well()
    wait("appends", lambda: "code" not in c.post("append", stream="other", text="x"))
    again = c.post("append", ms=30000, stream="finished", text="again", if_last="").get("code", "OK")
    go_on = c.post("append", ms=30000, stream="idle", text="next", if_last=heads["idle"]).get("code", "OK")
    print(
        f'expected FAILED_PRECONDITION for if_last="" on a finished stream and OK for an idle one\'s head, got '
        f"{again} and {go_on}"
    )
    return again == "OK" or go_on == "OUT_OF_RANGE"


main(test)
