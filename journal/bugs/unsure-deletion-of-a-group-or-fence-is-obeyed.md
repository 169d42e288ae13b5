# A recovery obeyed a group's deletion and a fence's removal that never took effect

**Found by** an independent test of recovery. Only a writer that was cut off had logged the call, and the cluster was recovered from it. A worker with `--from now` then began the group afresh, and skipped its backlog in silence. A holder that had long been deposed could write.

**Cause.** Unsure removals were left out only for streams and values.

**Fix.** An unsure record lowers no fence, and changes the generation of no group that exists. So a reset is left out too, and so is a new start after the deletion: either could skip the same backlog.

**Test.** `TestAnUnsureDeletionOrResetLeavesAGroupAsItWas` and `TestAnUnsureRemovalLowersNoFence`.

**Cost.** Such a call that was acknowledged must be repeated, as a lost one must, and the group may repeat events from its earlier start. `confirm-recovery` doesn't list them.
