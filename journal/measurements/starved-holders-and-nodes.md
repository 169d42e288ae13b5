# Why starved runs lost live leases, and repeated events

An independent check on crowded cores lost 19 live leases, marked 7 live holders when calm, and saw 24 acknowledged events again. Two runs of the bench [lost 4,358 and 566](../ten-times-harborline.md). Starvation was the guess. Those records were not kept, so the runs below reproduce the kinds of failure, and not those cases.

## Method

Nodes and clients were starved separately, by pinning them to a core with busy loops. Five nodes and their clients had three cores of a shared machine. A throwaway build logged each renewal at the gateway, at any node's session and at the writer's timer, and each mark and expiry. So for every expiry the logs say whether a later renewal had reached some node. Each run was made once. A first run, untraced, starved the nodes but gave the check too little CPU as well. It lost 6 leases of 1 s, all while the check stood still, and had 13 repeats.

## Leases

| starved | load | live leases lost | expiries with a renewal at some node, which the writer never had |
| --- | --- | --- | --- |
| Nodes, twice | The check: 200 leases of 1 and 10 s, TLS | 0 of 1,021 | 4 of 953, each after one renewal that got no further, and then over 10 s without another |
| Nodes | The bench: 6,000 leases of 10 s, Go | 0 | Not counted |
| Clients, which stood still for 41% of the time | The check | 182 | **39 of 750, of which 31 had reached a gateway** 0.1 to 5 s before |
| Clients, frozen for 16 s twice | The bench | 0, with 3,848 marked | None: they were held as a crowd |
| Clients, up to 10 s late | The bench | 0 | None |
| Clients, up to 58 s late | The bench | 1,163 | 13, all under 100 ms before the expiry |

**Starved nodes lost no lease.** They stop their time, as they should. The dead were then listed for up to two minutes.

**Starved clients lost leases, and mostly sent nothing.** In the last run 266 holders began no renewal within the TTL. The other 897 began one, which never left their process: no node had anything from 1,150 of the 1,163 for the whole TTL. None was held as a crowd. The likely reason is that a few renewals of each client still got through, so that no client was silent. Such a holder has failed by the lease's own rule.

**The 31 were the product's fault**, and are [fixed](../bugs/gateway-dropped-an-abandoned-renewal.md). The other 8 were a Go client's hedges, detours or calls to a former writer. A node that doesn't write the shard answers such a call with a route, and the starved client didn't follow it in time. That is unchanged.

The check excuses a loss only if its own process stood still for a quarter of the TTL. Here that covered all 182. A later run had one loss that it did not excuse. The trace shows that nothing came from that holder to any node for the 1.8 s before its lease of 1 s expired. So the excuse misses some stalls, and the first 19 may well be of that kind, but that is not shown.

## Repeats

Starved nodes alone gave 138 and 40 repeats. Starved clients alone gave none. For the last 40, the writers also logged each acknowledgement that they took. All 40 belonged to nine members that had ended without a clean leave, and no writer had taken any of those acknowledgements. So no writer forgot one, and promise 78 held.

A gateway answers `Acknowledge` once it has the acknowledgement, and passes it on. Acknowledgements wait in the queue of reads, which renewals overtake, so a member can keep its lease while they are seconds behind. A live member would have recapped them. The guarantees said that a dead member repeats about its last 100 ms, and now say that it is seconds on overloaded nodes. Putting acknowledgements with the renewals would narrow that, but would let a busy group delay every lease. It was not tried.
