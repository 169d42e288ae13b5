# After a restart, a start at a time meets a loss that is older

**Open.** Rank 332: After a `recover` or an accepted loss, a read with `--since` a later time can fail at the loss needlessly: for times up to 30 s after it, and once nodes have restarted, for times up to the shard's next mark of retention. The same command may work before a restart and fail afterwards. Read on from the error's cursor.

**Found by** an independent test of the manual. On three real nodes, a start 15 s after the recovered cluster began to serve failed, and one 33 s after it worked. After a rolling restart, that one failed too.

**Cause.** A reader [passes a loss only if the node says that it is older](since-skips-a-loss.md). The map has no time for a loss. So a node goes by when it first knew of it, which a restart forgets, or by the first mark beyond it. Marks are a sixteenth of the retention apart, at most an hour at first, and thin out with age. The 30 s are added since a writer's clock may lead by that much.

**What could be done.** Keep each loss's time in the map, or always leave a mark at a loss's end and never thin it out. It was not tried. A read from the start must still fail, since the lost range may have had events of any stream.

**Test.** `TestARestartMakesNoLossSeemLater` is expected to fail.
