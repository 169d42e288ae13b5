# A second loss of every checkpoint gives up events that the first one kept

**Open.** Rank 133: If every copy of a shard's checkpoint is lost after an earlier accepted loss, its events from before that loss are reported as gone, though the logs have them. Keep a backup or an archive.

**How it showed.** An independent test of [the fix for the first time](lost-checkpoints-lose-records-before-a-purge.md) found it on real nodes.

**Cause.** No epoch is recalled from before a loss, since disks may have another history's records there. The first remake leaves such a loss. No fix was tried.

**Test.** `TestEventsFromBeforeAPurgeOutlastEveryCheckpointTwice` is expected to fail.
