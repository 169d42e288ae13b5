# A promotion lost writes from before the time that it stated

**Found by** an independent test of disasters.

**How it showed.** The link to a standby was congested for 45 s, and the near region was then lost. `recover --dry-run` gave a time before which no write was lost. After `accept-loss`, 45 of 80 events and 11 of 24 values from before that time were gone, though the far disks had them.

**Cause.** The map forgot an epoch once the checkpoints of the replicas had it. The far home had been dropped from the epoch, and its checkpoint was up to 30 s older than its log. The small map crossed the link, and a newer checkpoint did not. One disk can't tell its records' epochs, so all after its checkpoint was called lost. Meanwhile it went on stating the time of its log.

**Fix.** The map keeps an epoch until every home's checkpoint has it, also that of a home which is away (`shardmap/forget.go`). That is the writer's choice, so it needs no new format. A purge or retention can still pass a home's checkpoint, so a home that can't replay states its checkpoint's time, or none (`history/currency.go`).

**Not chosen.** Saving a checkpoint as a follower is dropped would put hundreds of writes on a node just when it is slow, full or stopping, and would miss a home that crashed.

**Cost.** While a home is out of a shard's epoch, each epoch with records adds about ten bytes to the map, up to 1,024 epochs in each shard. Beyond that the oldest go as before, and the stated time falls back.

**Tests.** `TestAHomeThatFellBehindKeepsWhatItHadThroughARecovery`, `TestAHomeThatCannotReplayStatesOnlyItsCheckpointsTime` and `TestAnAbsentHomeKeepsOnlySoManyEpochsInTheMap`. Four stories relied on the map forgetting beside an absent home or an empty archive. They now send the command that a writer of 0.5.0 would, and check the same.
