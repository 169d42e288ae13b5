"""After recover, a value and a fence go back and a deleted stream returns, and no answer says so. CONTROL=1: the
survivor has those writes."""

from reclib import CONTROL, Cluster, main, sleep


def f():
    a = Cluster()
    a.run("kv", "put", "k", "old")
    a.run("fence", "raise", "guarded", "job=5")
    last = a.append("erased", "secret")["cursor"]
    sleep(1)
    if not CONTROL:
        a.stop(0)
    a.run("kv", "put", "k", "new")
    a.run("fence", "raise", "guarded", "job=9")
    a.run("delete", "erased", "--if-last", last)
    if CONTROL:
        sleep(2)
        a.stop(0)
    a.wipe(1, 2)
    a.start(0)
    a.recover(0, "--lock-ttl", "1s")
    got = [
        a.http("get?key=k").get("text"),
        a.attempt("append", "guarded", "late", "--fence", "job=5").returncode,
        [s["stream"] for s in a.http("streams?prefix=erased").get("streams", [])],
    ]
    print(
        f"expected [value, exit of a fenced append, deleted streams listed] to be ['new', 1, []] or errors, got {got}"
    )
    return got[0] == "old" or got[1] == 0 or bool(got[2])


main(f)
