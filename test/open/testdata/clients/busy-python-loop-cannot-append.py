"""A Python client whose loop takes a second for a turn appends until a rolling restart, and times out after it."""

import time

from userlib import Cluster, main, ready, touch, verdict


def f():
    c = Cluster()
    programs = c.case("busy", languages=["Python"])
    ready(programs)
    for i in range(3):
        c.nodes[i].terminate()
        c.nodes[i].wait()
        c.start(i)
        c.well()
    time.sleep(30)
    touch("done")
    return verdict("calls succeed 30 s after a rolling restart", programs)


main(f, ["Python"])
