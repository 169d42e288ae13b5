"""Events stay up to three sixteenths beyond their retention, where an eighth is promised. CONTROL=1: only a shard's
first event, which is marked at once."""

from reclib import CONTROL, Cluster, main, now, sleep


def f():
    a = Cluster(flags=["--retention", "112s"])
    born = {}
    longest = 0
    for i in range(1 if CONTROL else 20):
        a.append(f"s{i}", "x")
        born[f"s{i}"] = now()
        sleep(0.7)
    sleep(100)
    while born:
        s = next(iter(born))
        asked = now()
        if a.ok("read-last?count=1&stream=" + s)["events"]:
            longest = max(longest, asked - born[s])
            sleep(0.1)
        else:
            del born[s]
    print(
        f"with a retention of 112 s, expected every event gone by 126 s (and 2 s of slack); one was read after "
        f"{longest:.1f} s"
    )
    return longest > 128


main(f)
