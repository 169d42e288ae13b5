# `accept-loss` gave up events that the archive had

**Found by** an independent test of disasters.

**How it showed.** A shard had changed epochs five times, and all three of its homes lost their disks. Status said that every copy of its history was gone, and 20 of 30 events could never be read again. The bucket had them all.

**Cause.** The map had forgotten the epochs, and only three disks together could give them back. [An earlier fix](lost-checkpoints-give-up-archived-events.md) spared only the evicted records.

**Fix.** Each archived record names its epoch, and was committed. So a recall reads the archive where the disks can't tell, and the map gets those epochs back (`history/recall.go`). If records that were never uploaded follow them, only those are named as lost.

**Not chosen.** Replaying the archive without epochs, as for evicted records, would leave the homes unable to copy those records back to their disks.

**Cost.** The writer reads the archived records that are not evicted once more, and the shard stays down while the bucket does.

**Test.** `TestArchivedEventsOfForgottenEpochsOutlastEveryHome`.
