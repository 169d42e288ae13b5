# A session in memory for each token

## The problem

A gRPC or HTTP call left its node and came back over TCP, through one Go client that had the node's certificate and worked for every caller.
So the gateway needed a failure detector and budgets of its own, and passed the caller along in a context and two fields of each write.
An independent review traced most of its faults to that one shared client: one tenant's look-ups cost another its leases, and one tenant's new streams held up another's registration for 13 s.

## What we built

Each token with calls under way has a client of its own. Its only link is to its node, in memory: requests and answers are passed as pointers, and the node [forwards](forwarding.md).
The session has the token's rights and budgets, so keys and shares need no help. It hears of a new route in the turn that brings it: in a story, a failover ends 4 ms after a direct client's, against 112 ms without that.
It ends when the token is revoked, or one to two minutes after its last call. Retries, order and resubscribing are the Go client's, as before.

### A dead shard

A token's callers still share its budget, so calls to a dead shard must not hold all of it. These rules were weighed on paper, and only the last was built.

- **Work with no healthy way to its writer is bounded.** That misses a writer that answers, but has no quorum.
- **Any call that has waited 500 ms is bounded.** It would end honest reads of a slow disk, and leave writes unknown that could have been refused.
- **Work for a shard that has answered nothing for 500 ms is bounded.** The session sees every answer, so this needs no probe, goroutine or lock. Writes, renewals and reads have an allowance each.

It is `session/stall.go`, about 170 lines where the breaker had 288. The weights of reads are still there, since the guard's slots differ as much. The allowance is now each token's, and not the node's.

### Three things that the change showed or left

- **One cut link between two nodes** would have expired leases. The old client could take a detour through a third node, and the new one has no other. Its node's pulse goes on, so callers stay. A story lost a live lease to that, and a forwarder now goes by a member that hears both.
- **New streams still held up their own token**, for 4.4 s behind 2,000 of them in a story. Each conditional append waited for its stream's head, with all the rest out of turn behind it. The writer now looks up the heads of those too: 117 ms.
- **A proxy's callers counted as a few holders**, so its outage emptied the registry. Each instance that registers over gRPC or HTTP now counts as one. The price: one machine that dies with most of a writer's leases keeps them for longer.

The review's reproductions, run once each on real processes:

| | in the review | now |
| --- | --- | --- |
| another tenant's renewals, beside 256 large look-ups | 66 of 306, and 3 leases lost | 90 of 90 |
| a herd of 300 look-ups | up to 219 refused | none |
| another tenant's registration, behind 4,000 new streams | 13.3 s | 420 ms |
| leases left after a proxy's outage | 0 of 300 | 300 |
| renewals refused beside 100 full pipelines | 45 of 365 | 0 of 320 |

The first two had been eased already, by a better probe, and we didn't run them again just before this change.

## It is not measurably cheaper

We expected that it would be. The aims were a p99 of 20 ms and 1.5 times the Go client's cores at half of Harborline's load, and **neither is shown**.
The runs below are `tideline bench workloads/harborline.json --api grpc --scale S`, cut to 8 s of warm-up and 15 s, in turn on 16 cores. Other work shared those cores, so the waits mostly measure that. All passed their checks.

| scale | load average | before: server cores, p99 | after | Go client |
| --- | --- | --- | --- | --- |
| 0.25 | 18 to 36 | 7.6, 198 ms | 7.6, 175 ms | 4.3, 20 ms |
| 0.1 | 27 to 48 | 6.8, 46 ms | 6.4, 45 ms | 2.6, 182 ms |
| 0.1 | 84 to 99 | 4.8, 114 ms | 3.3, 849 ms | 3.0, 88 ms |
| 0.1 | 166 to 187 | 3.0, 601 ms | 3.8, 397 ms | 2.8, 92 ms |
| 0.25 | 79 to 121 | 6.7, 1.1 s | 6.6, **9.2 s** | 4.3, 85 ms |
| 0.25 | 40 to 45 | 10.3, 72 ms | 9.9, 82 ms | 4.6, 12 ms |

To see whether the 9.2 s was the design's fault, we ran both side by side at 0.2, on 8 shared cores each, and then swapped the cores. All four runs collapsed. They acknowledged 12% and 99.8% of the appends before, and 16% and 76% after. The second pair broke no safety promise, but lost 113 live leases before and 360 after; we kept no such count for the first. That settles nothing, and it needs a quiet machine.

With failover.json at 0.05, cut to two faults, an isolated and a paused node cost 471 and 504 ms before, and 548 and 425 ms after, with no duplicates. 400 ms of that is the caller's wait for the pulse.

A profile of one node at 0.25 shows why little changed. System calls take 29%. gRPC's writers take 16%, its readers 5%, and its handlers 14%, with the gateway in them. The node's rounds take 32%.
Passing answers to the token's client takes 3%. The trip that we removed was batched already, and a forwarded request crosses the same network. What is left is mostly a packet and several wake-ups for each caller's message.

**Tried and dropped:** the poller can't see gRPC's connections, so it doesn't space its rounds as it does for a crowd of Go clients. Counting eight requests as one client saved 5% and 12% of the cores in the first two rows, and made the median worse by 15 and 3 ms. In the third row that build collapsed, with a p99 of 23 s.

## Not done

- HTTP and DNS still call the service through a gRPC connection in memory. The guard's checks and charges are gRPC interceptors, and a direct call would need a second copy of them. That has [since been done](one-front-end.md).
- A single `Renew` is still one of its token's calls, and a large `RenewMany` is charged for its bytes, so a token that has used those up can have them refused. A `RenewPipeline` that is open can't be.
