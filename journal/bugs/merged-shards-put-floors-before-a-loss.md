# A restore that merges shards brings back a loss that had expired

**Open.** Rank 349: After a restore into a number of shards that is no multiple of the old, a namespace's readers may meet a loss that its retention had passed. Go on from the error's cursor.

**Found by** the fix of [the other cases](restore-puts-heads-behind-an-old-loss.md).

**Cause.** A new shard has one floor for a namespace. After one old shard's loss, it would pass the others' earlier events, or hide their losses. So it comes before all.

**What was weighed.** Nothing was built. A trim for each of the namespace's streams would do, but a shard has room for only so many.

**Test.** `TestAFloorStaysAfterALossInFewerShards` is expected to fail.
