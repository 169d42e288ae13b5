"""After vouch for an old disk, an acknowledged event vanishes, and nothing says so even once the node that has it is
back. CONTROL=1: no vouch."""

import signal

from reclib import CONTROL, Cluster, brief, main, say, sh, sleep, until


def f():
    a = Cluster()
    a.append("s", "before")
    sleep(1)
    w, x, y = a.replicas()
    a.send(signal.SIGSTOP, x)
    sh(f"cp -a a{x} old")
    a.send(signal.SIGCONT, x)
    a.well()
    a.kill(y)
    lost = a.append("s", "acknowledged")
    a.kill(w, x)
    sh(f"rm -r a{x} /dev/shm/*; mv old a{x}")
    a.start(x, y)
    sleep(5)
    if not CONTROL:
        say(brief(a.attempt("vouch", "--yes")))
        sleep(3)
        say(lost, a.http("append?stream=s", b"after", x, 5))
    a.start(w)
    clean = until(a.clean, 25, None, 1)
    got, err = a.read("s")
    print(f"expected 'acknowledged' or a reported loss; got {got}, status clean: {bool(clean)}. {err}")
    return "acknowledged" not in got and not err and bool(clean)


main(f)
