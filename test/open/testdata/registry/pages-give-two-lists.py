"""Several callers list a prefix with DiscoverPages and allow_partial, at a node that has room for only some of the
answers at once. No shard is down. A call gets a partial list, with its cursor, and then the whole list again in the
same stream. CONTROL=1 leaves out allow_partial."""

import json
from concurrent.futures import ThreadPoolExecutor

from reglib import CONTROL, Cluster, main


def test():
    c = Cluster(8, flags=lambda i: ["--max-token-memory", "64MiB"])
    count = 400
    for i in range(count):
        r = c.http(
            "register",
            dict(
                registration=dict(service=f"web/{i % 40}", instance=f"i{i}", ttl_ms=600000, meta=dict(pad="x" * 10000))
            ),
        )
        assert "code" not in r, r

    def listing(_):
        r = c.open("discover-pages?prefix=web/" + ("" if CONTROL else "&allow_partial=true"))
        pages = [json.loads(line[5:]) for line in r if line.startswith(b"data:")]
        if r.status != 200 or "code" in pages[-1]:
            return None  # An error is a fair answer.
        return sum(len(p.get("instances", [])) for p in pages), sum(bool(p.get("cursor")) for p in pages)

    got = [g for g in ThreadPoolExecutor(6).map(listing, range(36)) if g]
    assert got
    wrong = [g for g in got if g[0] > count or g[1] != 1]
    print(
        f"expected at most {count} instances and one cursor in each call; {len(wrong)} of {len(got)} calls had more, "
        f"as (instances, cursors): {wrong[:4]}"
    )
    return bool(wrong)


main(test)
