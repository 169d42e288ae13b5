# With over 7,000 shards, a cursor of a prefix can't be saved after a whole restart

**Open.** Rank 339: In a cluster of over 7,000 shards, a cursor of a prefix is too long to be saved after a restart of all nodes, a recovery or a restore. `watch --name` says so, and its next run repeats what came since its last save. Use a consumer group, or keep the cursor elsewhere.

**Found by** an independent test of [the leap at every cold start](../leaping-after-a-doubtful-end.md). On real nodes with 8,192 shards, the cursor had 76,483 bytes after a power cut, and a saved one may have 65,536.

**Cause.** A cursor has each shard's offset in full, which takes 7 bytes after a leap. In 0.4.0 it takes that much only after the rarer leaps, a recovery or a restore.

**What could be done.** The shards land within seconds of each other, so a cursor could have the lowest offset once, and each shard's distance from it. Nodes and Go clients of 0.4.0 could not read that. It was not tried.

**Test.** `TestACursorOfThousandsOfShardsCanBeSavedAfterALeap` is expected to fail.
