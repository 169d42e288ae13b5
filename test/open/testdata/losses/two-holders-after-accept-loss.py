"""After `accept-loss` two hold one lock, though both TTLs are within --lock-ttl. A (HTTP) holds the lock and B
(`tideline lock`) waits. Both are paused. A's expiry is committed on two disks, which are then lost. B wakes during the
outage. After accept-loss A is told `held`, and B runs its command too. CONTROL=1: B is not paused."""

import signal

from losslib import CONTROL, Cluster, brief, main, now, roles, sleep, text, until


def f():
    c = Cluster(nodes=5, shards=10, tls=True)
    sleep(2)
    voters, _ = roles(c)
    for n in range(99):  # A lock whose writer and one follower can be lost without the epoch store's quorum.
        lock = f"job{n}"
        shard = c.register(lock + "#lock", "probe", ttl=1000, linger_ms=0)["write"].get("shard", 0)
        w, *rest = c.replicas(shard)
        rest.sort(key=lambda i: i in voters)
        if w not in voters or rest[0] not in voters:
            break
    lost, survivor = [w, rest[0]], rest[1]

    def queue(node=w):
        return [h["value"] for h in c.ok("lock?lock=" + lock, node=node)["queue"]]

    until(lambda: not c.ok("lock?lock=" + lock)["queue"])
    a = {"lock": lock, "ttl_ms": 3000, "value": "A"}
    r = c.ok("lock", a)
    assert r["held"]
    a.update(ticket=r["ticket"], token=r["token"])
    b = c.bg(
        "lock",
        lock,
        "--ttl",
        "8s",
        "--value",
        "B",
        "--",
        "sh",
        "-c",
        "while :; do echo >> b.runs; sleep .1; done",
        log="b.log",
    )
    until(lambda: c.ok("lock", a) and queue() == ["A", "B"])
    sleep(0.5)
    c.ok("lock", a)
    sleep(2.6)
    if not CONTROL:
        b.send_signal(signal.SIGSTOP)
    c.isolate(survivor)
    until(lambda: queue() == ["B"], every=0.02)
    sleep(0.1)
    c.wipe(*lost)
    c.kill(survivor)
    c.heal()
    c.start(survivor, *lost)
    sleep(8.5)
    b.send_signal(signal.SIGCONT)
    sleep(1)
    print("accept-loss:", brief(c.run("accept-loss", "--yes"), 120))

    def runs():
        return len(text("b.runs"))

    both = 0
    end = now() + 12
    while now() < end:
        if c.http("lock", a, headers={"Grpc-Timeout": "1S"}).get("held"):
            before = runs()
            sleep(0.5)
            both += runs() > before
        else:
            sleep(0.2)
    print(
        "the queue:",
        queue(survivor),
        "; times that B's command worked just after A was told `held`:",
        both,
        "; B said:",
        repr(text("b.log")[-300:]),
    )
    return both > 0


main(f)
