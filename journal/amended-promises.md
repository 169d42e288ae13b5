# Amended promises

Each line of [the promises](../docs/promises.md) that has changed since b18acb5, as it was and as it is. P1 to P5 have not changed.

## 65: DNS

- **Old:** DNS answers are whole or SERVFAIL, at most 1 s stale, and only for the published prefixes.
- **New:** A DNS answer has every endpoint of one service that DNS can carry, or is SERVFAIL. It is never another service's, nor empty for a service with such instances, even under a name that only looks like that service's. It is at most 1 s stale, and only for the published prefixes.
- **Why:** one odd endpoint failed a whole service, and one name could stand for two ([names in DNS](names-in-dns.md)).
