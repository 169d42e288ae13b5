"""A lock's command makes a new process group while its supervisor is frozen, and then killed. It runs beside the next
holder. CONTROL=1: it makes none."""

import os
import signal
from pathlib import Path

from reclib import CONTROL, Cluster, main, sh, sleep, text, until


def f():
    a = Cluster()
    Path("work").write_text("while :; do date +%s.%N >>$1; sleep .1; done")
    p = a.bg(
        "lock",
        "job",
        "--ttl",
        "3s",
        "--",
        "sh",
        "-c",
        "echo $PPID >supervisor; until [ -e go ]; do sleep .05; done; {} sh work first & wait".format(
            "" if CONTROL else "setsid"
        ),
    )
    supervisor = int(until(lambda: text("supervisor")))
    sleep(1)
    os.kill(supervisor, signal.SIGSTOP)
    p.send_signal(signal.SIGSTOP)
    sh("touch go")
    until(lambda: text("first"))
    os.kill(supervisor, signal.SIGKILL)
    p.kill()  # Otherwise a timer in the kernel thaws the supervisor in time.
    a.bg("lock", "job", "--", "sh", "work", "second")
    until(lambda: text("second"))
    sleep(3)
    both = float(text("first").split()[-1]) - float(text("second").split()[0])
    print(f"expected one holder at a time, got {max(both, 0):.1f} s with two")
    return both > 0


main(f)
