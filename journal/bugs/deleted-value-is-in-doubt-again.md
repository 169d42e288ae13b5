# A value that was deleted after a recovery was in doubt again after a restart

**Found by** an independent test of recovery. It read as absent, and after a rolling restart as `DATA_LOSS`, until `confirm-recovery`.

**Cause.** Only its deletion tells such a value from one that the loss has taken, and checkpoints had no deletions.

**Fix.** While a shard is in doubt, its checkpoints have those since the fork.

**Test.** `TestAValueThatIsDeletedAfterALossStaysSureThroughRestarts`. `TestDeletionsFromACheckpointInDoubtLetNoLateSaveThrough` guards the rule against late saves.

**Cost.** Up to 20 KB in such a checkpoint. That was for the last 1,024 deletions: see [the rest](old-deletion-is-in-doubt-again.md).
