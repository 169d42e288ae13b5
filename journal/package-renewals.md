# The packages renew in batches, beside a twin

Each TypeScript or Python client has one loop for all its leases (`renewals.ts`, `_renewals.py`), and a standing connection to a second node (`twin.ts`, `_twin.py`).

## The problem

Each lease had a task, timers and a call for every try. Three bugs came of that, and mending one had worsened another:

- Python [dropped a slow answer](bugs/python-drops-a-slow-renewal.md), to keep its tries few.
- With thousands of leases, both [never recovered from a stall](bugs/python-renewals-choke-after-a-stall.md).
- A second try needed a new connection, which [a balancer could send to the frozen node](bugs/one-address-loses-locks-to-a-frozen-node.md).

## The choices

| how to batch | verdict |
| --- | --- |
| `RenewMany` alone | Reasoned. It answers when all have an outcome, so one lease on a dead shard delays its whole batch by the timeout. At half the TTL that costs the others their leases, and a shorter one drops a slow node's answers. |
| A standing `RenewPipeline` on each connection | Reasoned. It triples an idle client's pulses, and a busy Python loop [reads outcomes behind those](bugs/busy-python-loop-cannot-append.md). |
| One call of `RenewPipeline` for each batch, closed after its one message | Built, in 8ee755d5. Each outcome comes by itself, and nothing is sent in between. But a batch's outcomes come in many messages, and Python reads one in about 2.5 turns of its loop. At 0.7 s a turn all of 50 leases of 10 s came to be at risk, where the old package had 2.2 s to spare and the next row 3.5 s. |
| **`RenewMany` for first tries, and such a pipeline for the rest** | Chosen. The first call gives the node a tenth of the TTL, and the network half. Nodes of 0.4.0 serve both. |

**The bound is each lease's, and no semaphore.** A try follows the last after a sixth of the TTL, unless that has failed, and lasts half the TTL. With a fixed number of batches under way, leases of an hour on a dead shard could take every place from a lock of 3 s. A try may go a quarter of its wait early, so leases that began apart come to share batches, and the number of calls doesn't grow with the number of leases until a batch is full.

**The client's own node goes first**, since its pulse says within 0.4 s whether it is frozen. The twin has no pulse. It gets an empty batch every 2 s, and is replaced if that fails, if a renewal there fails or is slow, or if it has the same node as the client. The old one stays until a new one has answered, and then until its tries have ended.

**A pipeline's first message names its node**, so that the two connections can be kept apart behind one address. A node of 0.4.0 doesn't, and the first twin that answers is then kept.

**Cost.** One more connection for each client that has had a lease, and a small call every 2 s. With only one node behind the address, that client also dials every 10 s.

## Results

Three real nodes and one process in each language shared four cores. Each row is one run. "Left" is the least time for which any lease was still sure.

| situation | 5a5ee95c | now |
| --- | --- | --- |
| 7,000 leases of 10 s, and all nodes pause for 5 s | 20 s later, 6,996 were at risk in TypeScript and all in Python. Each used a whole core, and 1,242 and 514 MB. | None was ever at risk: 1.6 and 1.4 s left. They used 6% and 12% of a core, and 166 and 72 MB. |
| 5,000 leases of 4 s behind HAProxy, and each node freezes for 7 s in turn | not run | 2.5 and 2.3 s left. With nodes of 0.4.0, 1.6 s in both. |
| The same without HAProxy, and all on one shard | not run | 2.4 and 2.2 s left. |
| 20,000 leases of 10 s, and their own process pauses for 5 s | not run | 1.9 s left in both. In an earlier run of 8ee755d5 beside other work, 300 and 204 were at risk for a moment, and none ended. |
| Each request takes 0.9 s to arrive, with a TTL of 3 s | Python's lease was at risk after 2.9 s. | It held. |

A Python loop that took a second for each turn could still lose a lease of 10 s in a rolling restart: it did in two runs of five, and the old package in its one. Every step of a call or a dial takes a turn. [Renewals have since moved to a thread](bugs/slow-python-loop-loses-a-lease.md), and the twin has become [a standby](grpc-standby.md).
