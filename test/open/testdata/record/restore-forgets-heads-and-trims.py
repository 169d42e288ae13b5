"""After a restore a finished stream can begin again, and a read no longer says that a stream's start was trimmed.
CONTROL=1: no restore."""

from reclib import CONTROL, Cluster, main


def f():
    a = Cluster("a")
    a.run("trim", "done", "--before", a.append("done", "begun", "finished")["cursor"])
    c = a.append("cut", "first")["cursor"]
    a.append("cut", "second")
    a.run("trim", "cut", "--before", c)
    if not CONTROL:
        a.run("backup", "x.tlb")
        a = Cluster("b")
        a.run("restore", "x.tlb")
    again = a.attempt("append", "done", "begun", "--if-empty").returncode == 0
    r = a.ok("read?stream=cut")
    print(
        "expected --if-empty to be refused, and start_may_be_trimmed; it was taken: {}, and {} comes with "
        "start_may_be_trimmed {}".format(again, [e["text"] for e in r["events"]], r["start_may_be_trimmed"])
    )
    return again or not r["start_may_be_trimmed"]


main(f)
