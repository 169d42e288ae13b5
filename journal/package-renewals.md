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
| One call of `RenewPipeline` for each batch, closed after its one message | Built, in COMMIT. Each outcome comes by itself, and nothing is sent in between. But a batch's outcomes come in many messages, and Python reads one in about 2.5 turns of its loop. BUSY |
| **`RenewMany` for first tries, and such a pipeline for the rest** | Chosen. The first call gives the node a tenth of the TTL, and the network half. Nodes of 0.4.0 serve both. |

**The bound is each lease's, and no semaphore.** A try follows the last after a sixth of the TTL, unless that has failed, and lasts half the TTL. With a fixed number of batches under way, leases of an hour on a dead shard could take every place from a lock of 3 s. A try may go a quarter of its wait early, so leases that began apart come to share batches, and the number of calls doesn't grow with the number of leases until a batch is full.

**The client's own node goes first**, since its pulse says within 0.4 s whether it is frozen. The twin has no pulse. It gets an empty batch every 2 s, and is replaced if that fails, if a renewal there fails or is slow, or if it has the same node as the client. The old one stays until a new one has answered, and then until its tries have ended.

**A pipeline's first message names its node**, so that the two connections can be kept apart behind one address. A node of 0.4.0 doesn't, and the first twin that answers is then kept.

**Cost.** One more connection for each client that has had a lease, and a small call every 2 s. With only one node behind the address, that client also dials every 10 s.

## Results

RESULTS
