# A node was still taken to be stopped after it had started again, and its holders lost their leases

**How it showed.** An independent tester of [an earlier fix](bug-stop-unseen-by-a-node-that-was-cut-off.md) found it. A node stopped cleanly, and started again while its link to one writer was down. When it was later cut off with eight holders, that writer expired their leases. That was an old bug for a writer that had heard the stop, and the fix had spread it to one that was told.
The fix had also caused a second. Two nodes were cut off with the holders, one restarted, and the other came back alone. Its word that the first had stopped ended the majority's hold, and all eight leases were lost.

**Cause.** A stop counted until the writer heard that node itself, and any node took another's word for it.

**Fix.** A stop is over once other nodes have heard the member well after it. Only a node that was itself cut off takes another's word (`node/rollcall.go`). The patch is the tester's, and only lengthens holds.

**Cost.** None beyond those holds. In the second case, the shards that the two nodes write still lose leases, as [a node that starts again inside a partition](bug-holders-cut-off-long-after-a-node.md) always has.

**Tests.** `TestAHolderKeepsItsLeaseWithANodeThatStartedAgainBehindABrokenLink` and `TestAHolderKeepsItsLeaseWhenItsNodeRestartsInAPartitionThatAWitnessLeaves` failed before. On real processes the first case now loses none.
