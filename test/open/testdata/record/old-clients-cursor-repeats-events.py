"""After a move, a cursor from b18acb5's client gives the new client a resync and repeated events. CONTROL=1: the new
client made the cursor."""

import json
import os

from reclib import BIN, CONTROL, Cluster, main, old_binary, sh, text, until


def f():
    a = Cluster("a")
    a.append("s", "before")
    a.stop()
    sh("for i in 0 1 2; do mv a$i b$i; done")
    b = Cluster("b", init=False)
    b.append("s", "one", "two")
    cursor = b.lines("read", "s", binary=BIN if CONTROL else os.environ["OLD"])[-1]["cursor"]
    b.append("s", "three")
    b.bg("watch", "--stream", "s", "--after", cursor, "--json")
    until(lambda: "three" in text("bg.log"), 15)
    got = [
        e.get("data", e["type"])
        for e in map(json.loads, filter(lambda line: line[0] == "{", text("bg.log").splitlines()))
        if e["type"] != "progress"
    ]
    print(f"expected ['three'], got {got}")
    return got != ["three"]


main(f, None if CONTROL else old_binary)
