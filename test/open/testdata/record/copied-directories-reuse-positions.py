"""After all directories are put back from a copy, a cursor skips other events, and a fencing token is given again.
CONTROL=1: a plain restart."""

from reclib import CONTROL, Cluster, main, sh


def f():
    a = Cluster()
    a.append("s", "before")
    a.stop()
    sh("mkdir copy; cp -a a0 a1 a2 copy")
    a.start()
    a.well()
    token = a.register("lock", "x", 60000)["incarnation"]
    cursor = a.append("s", "old")["cursor"]
    a.stop()
    if not CONTROL:
        sh("rm -r a0 a1 a2; mv copy/* .")
    a.start()
    a.well()
    again = a.register("lock", "x", 60000)["incarnation"]
    a.append("s", "new1", "new2")
    got, err = a.read("s", "--after", cursor)
    print(f"expected a token above {token}, and ['new1', 'new2'] or an error; got {again} and {got} {err}")
    return int(again) <= int(token) or (not err and got != ["new1", "new2"])


main(f)
