# After a mistaken `vouch`, the last records of a deposed writer that has restarted have the offsets of lost ones

**Open.** Rank 105: After a `vouch` for an old disk, writes that a deposed writer took before it restarted can have the offsets of lost writes, whose cursors then skip them. Never vouch for a disk that was restored.

**Found by** the author of [the fix for a writer that still runs](mistaken-vouch-commits-a-deposed-writers-tail.md).

**Cause.** The writer's commit point is only in memory. After a restart, the running nodes' disks are the same whether the absent follower had synced those records, so that they were acknowledged, or had deposed the writer.

**Why no fix is possible from those disks.** To drop the records would lose acknowledged writes after a true `vouch`, as the search `leaps/flaw/a-restarted-writer-is-believed` shows. Only a second sync before every acknowledgement could tell the cases apart. The absent node stops as superseded when it returns.

**Test.** `TestTheTailOfADeposedWriterThatRestartedTakesNoLostOffset` is expected to fail.
