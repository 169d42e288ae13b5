"""An ordinary user's lock runs a command that becomes another ordinary user, as under sudo -u. Cut off, it runs beside
the next holder. CONTROL=1: it keeps its user."""

import subprocess
from pathlib import Path

from reclib import BIN, CONTROL, Cluster, Machine, main, say, sh, sleep, text, until


def f():
    a = Cluster()
    site = Machine()  # The stand-in for sudo is on a file system that only this script sees.
    sh(
        f"mkdir home; mount -t tmpfs -o mode=777 none home; cp {BIN} home/tideline; cp $(command -v setpriv) "
        f"home/become; chown 60002 home/become; chmod 4755 home/become"
    )
    Path("home/work").write_text("while :; do date +%s.%N >>home/$1; sleep .1; done")
    subprocess.Popen(
        site.enter
        + [
            "setpriv",
            "--reuid",
            "60001",
            "--regid",
            "60001",
            "--clear-groups",
            "home/tideline",
            "lock",
            "job",
            "--ttl",
            "3s",
            "--",
        ]
        + ([] if CONTROL else ["home/become", "--reuid", "60002"])
        + ["sh", "home/work", "first"],
        env=a.env(),
        stderr=open("first.log", "w"),  # noqa: SIM115
        start_new_session=True,
    )
    until(lambda: text("home/first"))
    site.cut(*a.m)
    a.bg("lock", "job", "--", "sh", "home/work", "second")
    until(lambda: text("home/second"))
    sleep(3)
    both = float(text("home/first").split()[-1]) - float(text("home/second").split()[0])
    say(text("first.log"))
    print(f"expected one holder at a time, got {max(both, 0):.1f} s with two")
    return both > 0


main(f)
