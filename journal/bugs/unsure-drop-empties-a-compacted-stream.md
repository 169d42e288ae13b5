# `restore --unsure drop` dropped sure events

**Fixed.** An unsure trim or deletion removes nothing and marks nothing, as in a recovery. `backup --data` lists the streams.

**How it showed.** An independent test of the operator's tools compacted a stream just before all nodes died. `--unsure drop` left out both the summary and the sure events before it.

**Cause.** The salvage first obeyed the unsure trim. Once it didn't, it marked the spared events as unsure, so the restore still dropped them. Obeying such a trim under `--unsure keep` was rejected, since it may have been refused.

**Cost.** If only a trim or a deletion is unsure, the restore asks nothing, and the backup's warning is the only sign.

**Tests.** `TestADeletionThatMayHaveBeenRefusedLeavesItsEventsAsTheyWere`, which used to demand the mark.
