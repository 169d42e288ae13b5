# A restore into other shards put an old loss after the newest events

**Found by** an independent test of the fixes to backups.

**How it showed.** From 4 shards to 3, a stream that began after a recovery gave `DATA_LOSS` to `ReadLast`, and to a saved cursor that had caught up.

**Cause.** A loss was written only before its old shard's next event, or at the very end. A quiet shard's thus came after the others' later events.

**Fix.** A loss is due once its shard's earlier events are in. It waits only for the shards with the same heirs to reach their own, so one recovery gives one loss. A saved cursor steps over another shard's loss if that skips no event, and is otherwise listed as overtaken.

**Test.** `TestOtherShardsPutALossNoLaterThanItWas` failed before.

**Cost.** Each append of such a restore looks at the old shards that have the same heirs. A backup doesn't say when a loss happened, so one in a single quiet shard may lie earlier among the others' events than it did in time.

**Since then** a restore [no longer merges shards](../salvage.md#only-multiples). The code and the tests that were only for merging are at 5a5ee95c.
