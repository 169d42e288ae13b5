# A checkpoint from before an accepted loss counted as a saved copy, and on an idle shard could stay for good.

**How it showed.** In a story, a writer's disk found its checkpoint again between the skip of a loss and the map's [fork](checkpoint-back-after-accept-loss.md). It was at the same offset as the new state, so the writer saved nothing. Once the log was trimmed and the other two checkpoints were damaged, the registry was lost a second time.
In another, a follower that had started with such a checkpoint told its writer that it had saved that far, which lets the horizon move.

**Cause.** Whether to save, and what to report, went by the checkpoint's offset alone.

**Fix.** A replica remembers the fork of the checkpoint that it last loaded or saved. It saves again if its state has a later one. It reports nothing as saved while the map has a later one, or while it can't use its checkpoint.

**Tests.** `TestACheckpointThatComesBackDuringAForkIsReplaced` and `TestACheckpointThatWasGivenUpIsNoSavedCopy`, which both failed first.

**Cost.** At most one more checkpoint for each replica and fork.
