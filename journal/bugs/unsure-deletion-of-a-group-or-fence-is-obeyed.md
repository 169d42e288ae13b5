# A recovery obeyed a group's deletion and a fence's removal that never took effect

**Found by** an independent test of recovery. Only a writer that was cut off had logged the call, and the cluster was recovered from it. A worker with `--from now` then began the group afresh, and skipped its backlog in silence. A holder that had long been deposed could write.

**Cause.** Unsure removals were left out only for streams and values.

**Fix.** An unsure record lowers no fence, and deletes no group. A reset, or a new start after the deletion, [skips no backlog either](acknowledged-reset-is-undone-unlisted.md).

**Test.** `TestAnUnsureDeletionLeavesAGroupAsItWas` and `TestAnUnsureRemovalLowersNoFence`.

**Cost.** Such a call that was acknowledged must be repeated, as a lost one must, and the group may repeat events from its earlier start. `confirm-recovery` doesn't list them.
