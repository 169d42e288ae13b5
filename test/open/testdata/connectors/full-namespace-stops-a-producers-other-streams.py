"""A package appends to logs/, which is at its quota, and to orders/, which has none. Each node is frozen for 1 s in
turn, so the client moves and resends. Its appends to orders/ then fail or wait for a whole timeout. CONTROL=1 has the
same faults, and a quota with room."""

import os
import signal
import time

from connectorlib import CONTROL, Cluster, main, ready, touch, until, verdict


def f():
    c = Cluster(shards=1)
    c.run("namespace", "set", "logs/", "--quota", "1GB" if CONTROL else "100KB")
    if not CONTROL:
        for size in 20000, 1000, 50:
            until(lambda: time.sleep(0.2) or c.run("append", "logs/fill", "x" * size, check=False).returncode)  # noqa: B023
    programs = c.case("quota")
    ready(programs)
    time.sleep(2)
    for node in [] if os.environ.get("NO_FAULT") else c.nodes.values():
        node.send_signal(signal.SIGSTOP)
        time.sleep(1)
        node.send_signal(signal.SIGCONT)
        time.sleep(2)
    time.sleep(float(os.environ.get("AFTER", 10)))
    touch("done")
    return verdict("every append to orders/ to succeed within 5 s", programs)


main(f)
