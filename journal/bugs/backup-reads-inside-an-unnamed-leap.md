# A backup during an upgrade invented losses, or never ended

**Found by** an independent test of the operator's tools.

**How it showed.** While some shard's writer ran 0.4.0, a backup reported losses that never happened, and every stream of those shards then failed to read after a restore. If the cluster had ever been restored, the backup printed "0 events" for ever.

**Cause.** A backup plans its reads by the offsets without records that a cut names, and 0.4.0 names none. So a read began inside a leap, which proves a loss, or passed 10^14 skipped offsets a page at a time.

**Fix.** A cut always names something, if only an empty range. Where it doesn't, each page is read from where the last has ended (`backup/readahead.go`).

**Cost.** Such a shard is not read ahead. That includes one without any skip whose writer runs 0.5.0.

**Test.** `TestABackupInventsNoLossInALeapThatTheWriterDoesNotName`.
