"""init on three wiped, cut-off members of six founds a second cluster, though their --join names the silent rest.
CONTROL=1: no cut."""

import glob
import os

from reclib import CONTROL, Cluster, brief, main, say, sleep


def f():
    a = Cluster(nodes=6)
    first = a.ok("status")["cluster"]
    a.wipe(0, 1, 2)
    if not CONTROL:
        a.isolate(0, 1, 2)
    a.start(0, 1, 2)
    sleep(2)
    r = a.attempt("init", "--addr", ",".join(a.addrs[:3]), on=a.m[0])
    say(brief(r))
    second = {os.path.basename(p) for p in glob.glob("a0/cluster-*")} - {"cluster-" + first}
    print(f"expected init to change nothing; it exits {r.returncode}, and has founded {sorted(second)}")
    return bool(second)


main(f)
