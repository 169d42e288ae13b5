"""DNS gives part of a service of 60, with no truncation flag, to a query that offers 512 bytes. CONTROL=1: it offers
513."""

import re
import subprocess

from reclib import CONTROL, Cluster, main, sleep


def f():
    a = Cluster(each={0: ["--dns-listen", "10.9.0.1:5300", "--dns-prefix", "web"]})
    for i in range(60):
        a.register("web", f"i{i}", 60000, endpoint=f"10.1.0.{i + 1}:80")
    sleep(1.5)
    out = subprocess.run(
        f"dig @10.9.0.1 -p 5300 web.tideline A +bufsize={513 if CONTROL else 512}",
        shell=True,
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    n = int(re.search(r"ANSWER: (\d+)", out)[1])
    print(
        "expected 60 addresses or an error, got {} with {}, flags{}".format(
            n, re.search(r"status: (\w+)", out)[1], re.search(r"flags:([^;]*)", out)[1]
        )
    )
    return n != 60 and "NOERROR" in out


main(f)
