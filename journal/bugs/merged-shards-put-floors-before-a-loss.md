# A restore that merges shards brings back a loss that had expired

After a restore into a number of shards that was no multiple of the old, a namespace's readers met a loss that it had passed, if another old shard had kept events of the namespace from before that loss, as a quota may.

**Found by** the fix of [the other cases](restore-puts-heads-behind-an-old-loss.md).

**Cause.** A new shard has one floor for a namespace, and the restore put it before every loss.

**A first fix** had the floor follow the losses that it had passed in their own shards, and come before any that it had not (`backup/mergedfloors.go`, at 5a5ee95c). That covered retention, which moves in all shards alike. But events were merged by time. If one of the namespace's was older than another shard's last event before its loss, a floor after the loss would have removed it. A trim for each of the namespace's streams would do, but a shard has room for only so many.

**Fix.** A restore takes [only a multiple of the old shards](../salvage.md#only-multiples). Each new shard then has one parent, and that one's floor. A cluster that 5a5ee95c made by such a merge keeps the floors that it was given.

**Tests.** `TestARestoreIntoShardsThatWouldMergeIsRefusedAndClaimsNothing`. The case that was expected to fail, `TestAFloorStaysAfterALossThoughAnotherShardKeptOlderEvents`, now restores into four shards.
