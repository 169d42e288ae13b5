# Forgotten skips passed for records that the archive lacked

**Found by** an independent test of disasters.

**How it showed.** All nodes were restarted, then each in turn, and one shard had no record since. `archive finish` refused all writes and never returned. If the shard had never had a record, `restore --from-archive` said that offsets 0 to 180065 were missing, and restored nothing.

**Cause.** The skips before a leap are packed with the leap's segment, and the map forgot both. The uploader asks the epoch index, and rightly found nothing to upload. The final marker, a snapshot's ends, a restore's backlog and `archive discard` have only the map, and took those offsets for records.

**Fix.** The map forgets no epoch beyond the archive's end, so it alone answers all of them (`shardmap/forget.go`). If it already has, under 0.5.0 or before there was an archive, the writer gives them back from its index. For a snapshot that 0.5.0 left, a restore passes a forgotten stretch that ends in a leap and is otherwise exactly as long as some skips.

**Not chosen.** Putting those skips into `Skipped` changes what a command does, so it would have waited for a new cluster version.

**Cost.** The map keeps the epochs of the archive's backlog, about ten bytes each. In a snapshot of 0.5.0, a backlog of exactly a multiple of 30,011 records before a leap is not counted. That shard still ends in a loss.

**Tests.** `TestAnArchiveLacksNothingOfAShardThatIsIdleSinceALeap` and `TestASnapshotThatHasForgottenTheSkipsBeforeALeapShowsNoLoss`.
