# With every checkpoint lost, the events from before the last purge are given up

**Open.** Rank 133: If every copy of a shard's checkpoint is lost, its events from before the last that retention or a trim removed are reported as gone, though the logs have them. So are those from before a record that fewer than three disks have. Keep a backup or an archive.

**Found by** the fix of [the simpler case](lost-checkpoints-lose-sound-records.md).

**Cause.** A state can't be replayed from purged records, and the map has one kind of loss for both the state and the records. To serve those events, the shard would need the trims that went with the state, or it would show deleted events again.

**Test.** `TestEventsFromBeforeAPurgeOutlastEveryCheckpoint`.
