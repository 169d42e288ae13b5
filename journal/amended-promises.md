# Amended promises

Each line of [the promises](../docs/promises.md) that has changed since b18acb5, as it was and as it is. P1 to P5 have not changed.

## 65: DNS

- **Old:** DNS answers are whole or SERVFAIL, at most 1 s stale, and only for the published prefixes.
- **New:** A DNS answer has every endpoint of one service that DNS can carry, or is SERVFAIL. It is never another service's, nor empty for a service with such instances, even under a name that only looks like that service's. It is at most 1 s stale, and only for the published prefixes.
- **Why:** one odd endpoint failed a whole service, and one name could stand for two ([names in DNS](names-in-dns.md)).

## 18: retention under a limit

- **Old:** Events stay for the retention, or less only under `--max-bytes`, which deletes the oldest first and leaves three quarters of the limit. (G, Z)
- **New:** Events stay for the retention, or less only under `--max-bytes` while one tenant alone has history. It then deletes the oldest first and leaves three quarters of the limit. No tenant's writes shorten another's history. (G, Z)
- **Why:** stronger: see [the limit and tenants](limit-and-tenants.md).

## 53: damage

- **Old:** Damage on one disk is found, never served, and repaired from a peer. (F, G)
- **New:** Damage on one disk is never served, and is repaired from a peer once it is found. It is found within the scrub's period, or status fails. (F, G)
- **Why:** it now has a deadline: see [the scrub's period](scrub-period.md).

## 58: a clean status

- **Old:** `tideline status` lists every problem in the table of F, and none when all is well; `--check` exits 1 exactly then. **No problem listed means that repair is done and the next disk may be lost.** (F, G, D, H)
- **New:** `tideline status` lists every problem in the table of F, and none when all is well; `--check` exits 1 exactly then. **No problem listed means that repair is done and the next disk may be lost,** unless another has rotted within the scrub's period. (F, G, D, H)
- **Why:** narrower, since the old line is impossible: a disk can rot between the last read and the answer. See [the scrub's period](scrub-period.md).

## 61: readiness

- **Old:** `/readyz` is 200 only while the node is a member and reaches the epoch store; `/healthz` is 200 unless the node is stuck. (D)
- **New:** `/readyz` is 200 only while the node is a member, reaches the epoch store, and lacks no history that its peers can give it; `/healthz` is 200 unless the node is stuck. (D)
- **Why:** stronger: see [the probes](probes.md).

## 49: founding

- **Old:** The same `serve` command founds, restarts, replaces a wiped node and adds one.
- **New:** Only `init` founds a cluster, and it changes nothing if a node belongs to one. The same `serve` command restarts a node, replaces a wiped one and adds one.
- **Why:** a first start can't be told from one after a wipe ([founding by command](founding-by-command.md)).

## 63: another cluster's directory

- **Old:** a removed node, or another cluster's or node's directory, is refused.
- **New:** a removed node, or another node's directory, is refused; a node on another cluster's directory says so, and serves nobody.
- **Why:** a wrong directory can't be told from a sound one whose fellows were retired ([founding by command](founding-by-command.md)).

## 66: a named watch

- **Old:** A named `tideline watch` resumes from its saved cursor with no gap.
- **New:** A named `tideline watch` resumes from its saved cursor with no gap, and that cursor passes only events that COMMAND has acknowledged by exit status 0, or that are synced to its output file; with any other output it exits 2.
- **Why:** a pipe can't show what its reader has handled ([acknowledged batches](acknowledged-batches.md)).
