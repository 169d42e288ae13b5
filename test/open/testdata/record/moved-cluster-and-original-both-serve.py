"""A cluster is moved by copying, and the old machines start again on the same network. Both serve. CONTROL=1: they stay
off."""

from reclib import CONTROL, Cluster, main, sh, sleep


def f():
    a = Cluster("a")
    a.append("s", "before")
    a.stop()
    sh("for i in 0 1 2; do cp -a a$i b$i; done")
    b = Cluster("b", init=False)
    if not CONTROL:
        a.start()
    sleep(15)
    new, old = b.append("s", "new"), a.http("append?stream=s", b"old", 0, 5)
    print(
        "expected one side to serve; the new gave offset {} and the old {}. Status is clean on the new: {}, on the "
        "old: {}".format(new["offset"], old.get("offset"), b.clean(), a.clean("--timeout", "2s"))
    )
    return old["status"] == 200


main(f)
