"""A lock's command makes a new process group while its supervisor is frozen, and then killed. The group that the
supervisor knew has ended before the next holder runs, and the new one's fenced writes are refused once that has
written."""

import os
import signal
from pathlib import Path

from reclib import BIN, Cluster, main, sh, sleep, text, until


def f():
    a = Cluster()
    append = f"{BIN} append reports --fence job=$TIDELINE_INCARNATION"
    Path("known").write_text("while :; do date +%s.%N >>times; sleep .1; done")
    Path("stray").write_text(
        f"{append} first && echo >first; until [ -e second ]; do sleep .1; done; {append} stale; echo $? >status"
    )
    script = "echo $PPID >supervisor; sh known & until [ -e go ]; do sleep .05; done; setsid sh stray & wait"
    p = a.bg("lock", "job", "--ttl", "3s", "--", "sh", "-c", script)
    supervisor = int(until(lambda: text("supervisor")))
    sleep(1)
    os.kill(supervisor, signal.SIGSTOP)
    p.send_signal(signal.SIGSTOP)
    sh("touch go")
    until(lambda: text("first"))
    os.kill(supervisor, signal.SIGKILL)
    p.kill()  # Otherwise a timer in the kernel thaws the supervisor in time.
    a.bg("lock", "job", "--", "sh", "-c", f"date +%s.%N >began; {append} second && echo >second")
    status = int(until(lambda: text("status")))
    overlap = float(text("times").split()[-1]) - float(text("began"))
    got, err = a.read("reports")
    print(f"the known group overlapped by {max(overlap, 0):.1f} s, the stale write exited {status}: {got} {err}")
    return overlap > 0 or status == 0 or got != ["first", "second"]


main(f)
