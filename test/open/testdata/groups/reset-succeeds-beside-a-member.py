import time

from glib import CONTROL, Cluster, main, text, until

# A member starts while `group reset` waits for one paused node. CONTROL=1 starts it before the reset.


def f():
    c = Cluster(7400, 32)
    c.run("append", "o/1", "one")
    hits = []
    for i in range(12):
        g = f"g{i}"
        c.run("group", "create", g, "--streams", "o/")

        def member(who):
            return c.bg(
                "consume",
                g,  # noqa: B023
                "--streams",
                "o/",
                "--",
                "sh",
                "-c",
                f"for i in $(seq 100); do echo {who} >> {g}.work; sleep .02; done",  # noqa: B023
                log=g + who,  # noqa: B023
            )

        if CONTROL:
            a = member("A")
            until(lambda: text(g + ".work"))  # noqa: B023
        r = c.bg("group", "reset", g, "--from", "1h", log=g + ".reset")
        if not CONTROL:
            a = member("A")
        r.wait(30)
        time.sleep(0.5)
        if r.returncode == 0 and a.poll():
            hits.append((text(g + ".work").count("A"), text(g + "A").strip()))
        a.kill()
    print(f"resets that succeeded and ended a member: {len(hits)} of 12 {hits[:3]}")
    return bool(hits)


main(f)
