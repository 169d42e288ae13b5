# After a restart, a start at a time met a loss that was older

**Found by** an independent test of the manual.

**How it showed.** On three real nodes, a read with `--since` 33 s after a recovery worked. After a rolling restart, the same read failed at the loss.

**Cause.** A reader [passes a loss only if the node says that it is older](since-skips-a-loss.md). The map had no time for a loss. So a node went by when it first knew of it, which a restart forgets, or by the first mark of retention beyond it, which may be an hour later.

**Fix.** A fork has the time at which the writer went on without the records, and that dates every loss below it (`shard/losstime.go`). It needs cluster version 5.

**What remains.** A start within 30 s after a loss still meets it, since a lost writer's clock may have led by that much. A loss that caused no fork, or whose fork is from before version 5, is dated as before. An earlier loss gets the latest fork's time, unless a mark is older.

**Cost.** Ten bytes in the map for each shard that has forked.

**Test.** `TestARestartMakesNoLossSeemLater`.
