# A restore missed the loss of a new shard's folder

**Fixed.** Each snapshot also puts an empty object in `CLUSTER/shards/`, so one is there before the shard's first pack. A restore counts a loss for any shard that has one, and no snapshot.

**Cause.** Only other shards' snapshots said that a shard had any objects, and those may be an hour old. A restore took 10 of 20 events for all.

**Not chosen.** Saving every shard's snapshot again after each first upload takes puts by the square of the shards. This takes one more for each shard in an hour.

**Test.** `TestARestoreNoticesThatANewShardsFolderIsMissing`.
