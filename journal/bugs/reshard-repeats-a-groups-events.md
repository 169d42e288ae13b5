# A restore into fewer shards repeated events for a group that was behind in over 4,096 streams

**Found by** an independent check of every promise.

**How it showed.** A group was behind in 4,400 streams of four shards. After a restore into one, it got again events that it had acknowledged.

**Cause.** A shard's progress was imported as one record, which has room for only so many backlogs and parked events.

**Fix.** The import takes as many records as it needs. Only streams that are behind the group's last handled event get a backlog, so a group that has not begun needs none.

**Tests.** `TestOtherShardsSkipNoEventAndRepeatNoneInSilence` and `TestTheParkedEventsOfManyShardsStayParkedInOne`, which both used to allow repeats.

**Cost.** Progress that doesn't fit a shard's 256 MiB of state now fails the restore.

**Since then** a restore [no longer merges shards](../salvage.md#only-multiples). The code and the tests that were only for merging are at 5a5ee95c.
