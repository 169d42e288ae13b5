"""An expiring admin makes a token that ends just before itself, while two voters of five nodes are cut off. The command
is refused as invalid, yet the token is made. CONTROL=1 asks for a minute less."""

from makerlib import CONTROL, Cluster, main, roles, sleep, spawn


def f():
    c = Cluster(nodes=5, tls=True)
    for n in range(2 if CONTROL else 8):
        c.well()
        voters, leader = roles(c)
        away = [v for v in voters if v != leader]
        lead = c.run("token", "create", f"lead{n}", "--admin", "a/", "--expires", "1h").stdout.strip()
        for t in [spawn(c.isolate, v) for v in away]:
            t.join()
        out = []
        t = spawn(
            lambda: out.append(  # noqa: B023
                c.attempt(
                    "token",
                    "create",
                    f"child{n}",  # noqa: B023
                    "--read",
                    "a/",
                    "--expires",
                    "3537s" if CONTROL else "3597s",
                    "--timeout",
                    "30s",
                    token=lead,  # noqa: B023
                )
            )
        )
        t.join(7)
        c.heal()
        t.join()
        sleep(4)
        names = [t["name"] for t in c.lines("token", "list")]
        print(out[0].returncode, out[0].stderr.strip(), names)
        if "can make none" in out[0].stderr and f"child{n}" in names:
            return True


main(f)
