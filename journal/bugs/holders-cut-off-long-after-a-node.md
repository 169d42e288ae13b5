# Holders that were left with a node over 20 s after it was cut off lost their leases

**How it showed.** A node is cut off from the others. Half a minute later, fewer than ten holders lose their way to those others too, and reach only that node. Their leases expired after the TTL. So did those of holders whose node was stopped cleanly and started again inside the partition, or was drained and cut off before all the others restarted. This was what was left of [a bug that an independent tester of the registry found](holders-that-follow-a-node.md).

**Cause.** A writer held only the leases that fell silent within 20 s after a node, and none for a node that was stopped cleanly. Both were guesses. Take two runs: in one the node dies or stays stopped, and later the holders die. In the other each is cut off instead. The writer gets the same input in both, so it keeps these leases only if it keeps the dead ones too.

| option | outcome |
| --- | --- |
| A window of 20 s. | That was 0.4.0's. It dates from when a held lease kept its traffic and its lock, so that no window would have frozen every lock for five minutes after any crash. |
| A window that ends when the node is marked away. | Not built. It only moves the line, and a holder that follows just before it gets seconds. |
| **No window: any member that is out of reach holds every lease that falls silent.** | Chosen. A held lease is [marked unheard](../unheard-leases.md) on time, so a hold delays only `EXPIRED`. |

**Fix.** While any member is out of reach, for whatever reason and however long, a lease without a linger is held for `--away-after` of its own. It needs no crowd. That deleted all that dated an absence or told a stop from a crash: four fields of messages, the hearsay about other nodes, the search for detours and one duration. `silence/attendance.go` and `rollcall.go` went from 535 lines to under 250.

**Cost.** While a node is down, stopped or drained and switched off, every dead lease without a linger is marked on time and expires late: a TTL after the node is back or removed, or `--away-after` and half a TTL late. That includes rolling restarts. Meanwhile a service that has lost over half of its instances still offers some of the dead, by the refill rule. A registration with a linger of 0 expires on time, as do contenders for a lock. Promise 40 allows all of this, but 0.4.0 did better, and [one known bug](missed-stop-delays-an-expiry.md) is now the rule.

Most of that cost has gone since: [a stopped node holds nothing](stopped-node-holds-dead-leases.md), and [the held dead refill no list](held-dead-refill-the-lists.md).

**Checks that had to change.** The simulator's L1 and the audit's took a cleanly stopped node to excuse nothing. They now let it put off the expiry of a lease that was marked on time and states no linger, until a grace after its return. About twenty stories wanted `EXPIRED` on time beside an absent node. They now want the mark at that time, or give their lease a linger of 0, or bring the node back.

**Tests.** `TestAHolderThatFollowsANodeIntoAPartitionMuchLaterKeepsItsLease`, `TestAHolderWhoseNodeStartsInsideAPartitionKeepsItsLease`, `TestAHolderThatFollowsADrainedNodeAfterAllOthersRestartedKeepsItsLease` and `TestAHolderThatFollowsANodeThatIsAwayKeepsItsLeaseForAwayAfter`. `TestWhileANodeIsAbsentEachLeaseThatFallsSilentIsHeldForAwayAfter` has the bound.
