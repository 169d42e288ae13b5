"""While a member is stopped, holders that have died must not keep a live one from registering.
The control stops no member."""

from reclib import CONTROL, Cluster, main, sleep

# Together these are more than the shard's room, and each lapses after a second.
HOLDERS, META_BYTES = 600, 60_000


def register(c: Cluster, instance: str) -> int:
    registration = {"service": "jobs", "instance": instance, "ttl_ms": 1000, "meta": {"m": "x" * META_BYTES}}
    return c.http("register", {"registration": registration})["status"]


def shows() -> bool:
    c = Cluster(flags=["--max-shard-state", "32MiB"])
    if not CONTROL:
        c.stop(2)
        sleep(3)
    for i in range(HOLDERS):
        register(c, f"dead-{i:04}")
    sleep(10)
    status = register(c, "a-live-one")
    print("ten TTLs after the last holder died, a registration got", status)
    assert status in (200, 429)
    return status == 429


main(shows)
