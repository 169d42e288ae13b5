"""A lock's holder repeats POST /v1/lock with a longer ttl_ms, and is told "held". The TTL is ignored, so another holds
the lock within the time that this answer is said to be good for. A refusal would pass. CONTROL=1 gives the longer TTL
in both calls."""

import time

from reglib import CONTROL, Cluster, main


def test():
    c = Cluster(2)
    first = c.http("lock", dict(lock="job", ttl_ms=60000 if CONTROL else 3000))
    assert first["held"], first
    sent = time.time()
    again = c.http("lock", dict(lock="job", ttl_ms=60000, ticket=first["ticket"], token=first["token"]))
    time.sleep(6)
    other = c.http("lock", dict(lock="job"), node=1)
    assert "code" not in other, other
    print(
        "a call with ttl_ms=60000 got {}; expected a refusal, or no other holder for 60 s; after {:.0f} s another got "
        "held={}".format(again.get("code") or "held={}".format(again["held"]), time.time() - sent, other["held"])
    )
    return bool(again.get("held") and other["held"])


main(test)
