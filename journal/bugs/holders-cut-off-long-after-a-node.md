# Holders that are left with a node over 20 s after it was cut off lose their leases

**Open.** Rank 206: Fewer than ten clients that are left with a node over 20 s after it was cut off lose their leases. So do those left with a node that was stopped cleanly, and starts again inside the partition, or with a drained node that was cut off before all the others restarted. Register with a linger, which keeps the incarnation for that long.

**How it shows.** A node is cut off from the others. Half a minute later, fewer than ten holders lose their way to those others too, and reach only that node. Their leases expire after the TTL. This is what is left of [a bug that an independent tester of the registry found](holders-that-follow-a-node.md).

That tester also found that holders lose their leases if the partition begins while their node is in a clean restart. It starts again beyond the cut, and the others still take it for stopped. A drained node that was cut off before all the others restarted [counts as long gone](restart-renewed-an-absence.md), however soon its holders follow.

**Cause.** Take two runs. In the first, the node dies, and later the holders do. In the second, each is cut off at the same moment instead. The other nodes get the same input in both. Nor can they tell a node that has started beyond a cut from one that is still stopped.

**What was tried.** Leases that fall silent within 20 s after a node are now held. A longer time only moves the line. With no line, one crashed node would stop all expiry in the cluster for `--away-after`, and no lock would pass on for five minutes after the commonest fault. We rejected that, as [an earlier review did](../doubt.md#the-problem) when the loss of a zone had that effect. A hold for a node that was stopped cleanly would keep the dead in every rolling restart, which promise 40 rules out by name.

Since a held lease is [marked unheard](../unheard-leases.md), holding for longer would no longer keep locks or traffic. It would still put off every `EXPIRED` by five minutes while a node is down, so the line stays.

**Why no rule can do both.** Whatever the writer does in one of those two runs, it does in the other. So these leases can be kept only by keeping every dead one, for as long as any node is away or stopped. The node beyond the cut can't help: it has no way to tell the writer until the cut heals, and by then watchers have had `EXPIRED`, which is final. Only the holder can say that it prefers to be kept, and a linger says that.

**Tests.** `TestAHolderThatFollowsANodeIntoAPartitionMuchLaterKeepsItsLease`, `TestAHolderWhoseNodeStartsInsideAPartitionKeepsItsLease` and `TestAHolderThatFollowsADrainedNodeAfterAllOthersRestartedKeepsItsLease`, which are expected to fail.
