# A restore into fewer shards changed events' times

**Found by** an independent test of restores.

**How it showed.** From 8 shards into 3, 286 of 480 events had another time.

**Cause.** Events were appended in the file's order, and times never go back within a shard.

**Fix.** The old shards are merged by time first (`backup/merge.go`).

**Test.** `TestARestoreIntoFewerShardsKeepsEveryTime`.

**Cost.** A temporary file with the compressed events, unless the new count is a multiple of the old.

**Since then** a restore [no longer merges shards](../salvage.md#only-multiples). The code and the tests that were only for merging are at 5a5ee95c.
