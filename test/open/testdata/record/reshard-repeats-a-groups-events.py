"""A restore into fewer shards gives a group that is behind in over 4,096 streams events that it had acknowledged.
CONTROL=1: as many shards."""

from reclib import CONTROL, Cluster, brief, main, now, say, sleep, spawn


def f():
    a = Cluster("a", shards=4)
    [
        t.join()
        for t in [spawn(lambda k: [a.append(f"jobs/wait{i}", "wait") for i in range(k, 4400, 8)], k) for k in range(8)]
    ]
    for i in range(100):
        a.append(f"jobs/done{i}", f"done{i}")

    def consume(c, fails, enough):
        batches = c.events("consume", {"group": "g", "streams": "jobs/", "max_batches": 1000}, 0)
        n = 0
        got = set()
        end = now() + 60
        while now() < end and not enough(got):
            new = batches[n:]
            n += len(new)
            sleep(0.05)
            bad = [b for b in new if fails and b["events"] and b["events"][0].get("text") == "wait"]
            ids = {b["id"] for b in bad}
            good = [b for b in new if b["id"] not in ids]
            got |= {e["stream"] for b in good for e in b["events"] if e["type"] == "APPENDED"}
            if new:
                c.ok(
                    "acknowledge",
                    {
                        "member": new[0]["member"],
                        "ids": [b["id"] for b in good],
                        "failures": [{"id": i, "error": "not yet"} for i in ids],
                    },
                    0,
                )
        assert enough(got), len(got)
        c.ok("acknowledge", {"member": batches[0]["member"], "leave": True}, 0)
        return got

    def lag(c):
        return (lambda line: int(line["events"]) + int(line["unread_records"]))(
            c.ok("groups?group=g")["groups"][0]["lag"]
        )

    consume(a, True, lambda got: len(got) == 100 and lag(a) == 4400)
    sleep(3)
    a.run("backup", "x.tlb")
    a.kill()
    b = Cluster("b", shards=4 if CONTROL else 1)
    say(brief(b.run("restore", "x.tlb"), 900))
    again = sum("done" in s for s in consume(b, False, lambda got: len(got) >= 4400 and lag(b) == 0))
    print(f"expected none of the 100 acknowledged events again, got {again}")
    return again > 0


main(f)
