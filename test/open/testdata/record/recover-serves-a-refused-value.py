"""A put that was refused as a conflict is the key's value after recover. CONTROL=1: the old writer never gets that
put."""

import signal

from reclib import CONTROL, Cluster, Machine, main, say, sleep, text, until


def f():
    a = Cluster()
    a.run("kv", "put", "warm", "up")
    w, x, y = a.replicas()
    site = Machine()
    sleep(1)
    # The writer numbers the put but can't replicate it. Its caller is paused until another has created the key.
    a.send(signal.SIGSTOP)
    a.isolate(w)
    if CONTROL:
        site.cut(a.m[w])
    a.send(signal.SIGCONT, w)
    p = a.bg(
        "kv",
        "put",
        "k",
        "refused",
        "--if-revision",
        "0",
        "--timeout",
        "40s",
        "--addr",
        a.addrs[w] if not CONTROL else a.all,
        on=site,
    )
    sleep(1)
    p.send_signal(signal.SIGSTOP)
    site.cut(a.m[w])
    a.send(signal.SIGCONT, x, y)
    until(lambda: a.http("append?stream=other", b"x", x, 3)["status"] == 200)
    a.ok("put", {"key": "k", "text": "acknowledged", "revision": 0}, x)
    p.send_signal(signal.SIGCONT)
    p.wait(45)
    told = text("bg.log").strip()
    say(told)
    assert p.returncode == 1 and "revision" in told, told
    a.wipe(x, y)
    a.recover(w, "--lock-ttl", "1s", refill=False)
    a.add()
    a.add()
    until(lambda: a.http("append?stream=other", b"x", w, 3)["status"] == 200, 40)
    r = a.http("get?key=k")
    print(
        "the put was told {!r}. Expected any answer but its value, got {!r}".format(
            told[:120], r.get("text", r.get("code"))
        )
    )
    return r.get("text") == "refused"


main(f)
