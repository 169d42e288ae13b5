"""With every copy of a checkpoint lost, records that all three logs still have can't be read. CONTROL=1: one copy
stays."""

import glob
from pathlib import Path

from reclib import CONTROL, Cluster, brief, main, say, sh, sleep, until


def f():
    a = Cluster()
    for k in range(14):
        a.append("s", f"event-{k}")
        w = a.replicas()[0]
        a.stop(w)
        a.start(w)
        a.well()
    sleep(35)
    a.stop()
    sh("rm a[{}]/checkpoints/*.ckpt".format("01" if CONTROL else "012"))
    a.start()
    until(a.clean, 15, None, 1)
    say(brief(a.attempt("status"), 2500))
    a.attempt("accept-loss", "--yes", "--lock-ttl", "1s")
    a.well()  # The shard is down until then.
    copies = sum(any(b"event-0" in Path(p).read_bytes() for p in glob.glob(f"a{i}/log/*.log")) for i in range(3))
    got, err = a.read("s", "--include-unsure")
    print(f"expected 14 events, got {len(got)}, though {copies} logs have the first. {err}")
    return len(got) != 14


main(f)
