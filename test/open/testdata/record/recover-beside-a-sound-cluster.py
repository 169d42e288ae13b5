"""recover on an old disk begins a second history, though its --join names newer members that are silent. CONTROL=1:
they are in reach."""

from reclib import CONTROL, Cluster, brief, main, sh, sleep, until


def f():
    a = Cluster()
    a.append("s", "before")
    a.stop(0)
    sh("cp -a a0 old")
    a.start(0)
    a.well()
    a.add()
    a.add()
    until(lambda: [n["state"] for n in a.ok("status")["nodes"]] == ["active"] * 5)
    a.well()
    for i in 1, 2:
        a.run("node", "drain", a.addrs[i])
        a.stop(i)
        until(lambda: not a.attempt("node", "remove", a.addrs[i]).returncode, 30, "a removal", 0.5)  # noqa: B023
    a.stop(0)
    sh("rm -r a0; mv old a0")
    a.join = a.all
    if not CONTROL:
        a.isolate(0)
    a.start(0)
    sleep(6)
    r = a.attempt("recover", "--addr", a.addrs[0], "--lost", ",".join(a.addrs[1:3]), "--lock-ttl", "1s")
    a.ok("append?stream=s", b"sound", 3)
    print(f"expected recover to refuse while the cluster works, got {brief(r, 160)}")
    return r.returncode == 0


main(f)
