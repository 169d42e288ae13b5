"""After recover with its default wait, a lock with a TTL of a minute has two holders, if the first is cut off.
CONTROL=1: the default TTL."""

from reclib import CONTROL, Cluster, Machine, main, sleep, text, until


def f():
    a = Cluster()
    site = Machine()
    a.stop(0)
    site.cut(a.m[0])
    ttl = "10s" if CONTROL else "60s"

    def hold(n, on=None):
        return a.bg(
            "lock",
            "job",
            "--ttl",
            ttl,
            "--",
            "sh",
            "-c",
            f"while :; do date +%s.%N >>{n}; sleep .1; done",
            log=n + ".log",
            on=on,
        )

    hold("first", site)
    until(lambda: text("first"))
    site.cut(*a.m)
    a.wipe(1, 2)
    a.start(0)
    a.recover(0)
    hold("second")
    until(lambda: text("second"), 80)
    sleep(5)
    both = float(text("first").split()[-1]) - float(text("second").split()[0])
    print(f"expected one holder at a time, got {max(both, 0):.1f} s with two")
    return both > 0


main(f)
