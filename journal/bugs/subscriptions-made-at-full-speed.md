# A node made one token's subscriptions as fast as it could, and was found slow.

**How it showed.** After [the first fix](crowd-of-subscriptions.md), the review's test of 260,000 subscriptions still failed on a busy machine. The node was short of CPU for about a second, while it made them.

**Cause.** The inbox weighed a subscription by its bytes. A turn took 500, or 2,000 that were forwarded, and the next turn followed at once.

**Fix.** Subscriptions and cancellations have a class of their own, which look-ups and credits pass. A turn takes 128 of them, and about as many that are forwarded. That alone was too little. So each token's also wait in a line, from which 4,096 may begin at once and then 16,000 a second (`server/subscribing.go`). A quarter of the class is kept for cancellations, since one that finds no room closes its session.

**Tests.** `TestATokensSubscriptionsBeginAtAPaceAndItsCancellationsFollowThem`, `TestOtherWorkPassesATokensWaitingSubscriptions`, `TestATurnTakesOnlySoManyForwardedSubscriptions` and `TestAFullLineHasRoomForCancellationsAndEmptiesBeforeItsClientGivesUp`, in `server`.

The review's test was run on old and new code at the same time, on 32 cores with a load average of 100 to 340:

| | passed | the old code beside it |
| --- | --- | --- |
| 128 in a turn | 4 of 10 | 2 of 10 |
| and the pace | 6 of 8 | 1 of 8 |

[The other two](subscriptions-on-a-starved-node.md) are an open bug.

**Cost.** A token's crowd of watchers begins more slowly. In one run each, one Go client's 19,200 subscriptions on three nodes took 0.35 s instead of 0.31, and 224,000 took 5.1 s instead of 3.0. Without tokens, all clients share one line, in which they [now take turns](one-line-for-all-new-watches.md). A gRPC or HTTP watch waits in its own node's. Forwarded reads still wait behind forwarded subscriptions. The new class can hold 32 MiB.
