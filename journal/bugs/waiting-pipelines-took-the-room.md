# Pipelines that waited for a stalled shard could take their token's room, and fail its renewals

**How it showed.** [A review](../reviews/of-waiting-pipelines-and-turns.md) of [the wait](brief-stall-refuses-a-pipeline.md) found three faults, each with a gateway in memory.

1. Enough waiting pipelines held all of the token's bytes for requests: 64 messages of 8 MiB, by default. A `RenewMany` of 1,000 leases then had its connection closed.
2. A new call waited 9.5 s for a shard beyond reach, though the same message had an append for a sound one.
3. A pipeline whose pulse had stopped during the wait still sent the rest of its message afterwards. After a freeze of over two minutes, a keyed append might so have been stored twice, if the message's timer had yet to fire. We didn't see that happen.

**Cause.** Nothing bounded how many waited. The call's other shards were taken only from appends that had begun. A lapse was looked for only when a message was read.

**Fix.** A token's waiting messages may hold 32 MiB. The rest of the message counts as work for other shards. A pipeline that lapses while it waits starts nothing more. Each try copies its events, so the pause between tries now grows from 20 to 160 ms.

**Tests.** `TestPipelinesThatWaitLeaveRoomForRenewalsAndForOtherShards`, `TestAShardBeyondReachHoldsUpNoOtherInItsMessage` and `TestAPipelineThatLapsesWhileItWaitsStoresNoMore`. All failed before.

**Cost.** Beyond about 30 full messages of small appends, a token's other pipelines are refused at a stalled shard, as they were before there was a wait. A pipeline resumes up to 160 ms after its shard.
