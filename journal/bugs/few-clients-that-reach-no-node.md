# Fewer than ten clients that can reach no node lose their leases

**Closed, and not fixed.** A holder that reaches no node can't be told from a dead one, which is the nature of a lease. It can now state a [linger](../unheard-leases.md), and keeps its incarnation for that long. Without one it still loses its lease, as [the guarantees](../../docs/guarantees.md#leases) say, and [promise 38 is amended](../amended-promises.md).

**How it shows.** Nine clients of thirty are cut off from every node, and keep trying. Their leases expire after the TTL.

**Cause.** No fix is possible in the cluster. Take two runs that are the same until one moment. In the first, those clients then die. In the second, all of their packets are then dropped. Every node gets exactly the same input in both, so it does the same. The first must end their leases within 2 s of the TTL, and so the second does too.

**What was tried.** Wherever the two runs do differ, the leases are [now held](holders-cut-off-together.md): if a node goes out of reach too, if ten or more clients of the tenant fall silent on all the writers together, or if none of its ten or more is heard. A lower number would only move the line, and keep more of the dead. The same argument covers a crowd that is within the usual rate of silence, and one that stays away for longer than its hold.

It also covers a rack of ten or more whose TTLs differ widely. Its short leases run out while fewer than ten of its clients have missed a renewal. So may the first leases of a rack of just ten that fails over some seconds, or whose silence a writer forgets by crashing before the crowd has been seen.

Promise 38 has no such exceptions, nor these two. A lease that was never renewed makes no client count, or every caller that registers and never means to renew would cause a hold. And each tenant is counted by itself, or one token could make up clients and keep another's dead.

A Go holder's `Lease` stops saying that it is held before it can have expired. The holder can register again once it is back, as `tideline register` does. A longer TTL rides out a longer cut.

**Tests.** `TestNineClientsThatCanReachNoNodeKeepOnlyTheLeasesThatLinger`, and the four of `registry/crowds_test.go` whose names end in `OnlyByALinger`.
