# A restore that merges shards brings back a loss that had expired

**Open.** Rank 181: After a restore into a number of shards that is no multiple of the old, a namespace's readers meet a loss that it had passed, if another old shard had kept events of the namespace from before that loss, as a quota may. Go on from the error's cursor.

**Found by** the fix of [the other cases](restore-puts-heads-behind-an-old-loss.md).

**Cause.** A new shard has one floor for a namespace, and the restore put it before every loss.

**Fixed so far.** The floor now follows the losses that it had passed in their own shards, and comes before any that it had not (`backup/mergedfloors.go`). That covers retention, which moves in all shards alike. It costs nothing without a loss. `TestAFloorStaysAfterALossInFewerShards`, `TestAMergedFloorPassesOnlyTheLossesThatItHadPassed` and `TestAnExpiredLossWaitsForNoLaterOneBeyondAFloor` failed before.

**What is left.** Events are merged by time. If one of the namespace's is older than another shard's last event before its loss, a floor after the loss would remove it. A trim for each of the namespace's streams would do, but a shard has room for only so many.

**Test.** `TestAFloorStaysAfterALossThoughAnotherShardKeptOlderEvents` is expected to fail.
