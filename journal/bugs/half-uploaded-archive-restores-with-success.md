# A restore of an archive that was far behind succeeds

**Open.** Rank 161: If a cluster is lost while its uploads are far behind, as after an outage of the bucket, `--from-archive` lacks much more than `--pack-after` of events. It says on standard error where the shards end, but exits 0, and readers meet no loss. Watch the archive's backlog.

**Found by** an independent review of [the fix that says where an archive ends](restore-is-silent-about-an-archives-backlog.md), which also has the cause.

**Tried.** A refusal, which rejected the sound archives of slow buckets too. Where the outage lasts until the loss, the bucket has no trace of it, so no fix is possible there.

**Test.** `TestAHalfUploadedBacklogCountsAsALoss` is expected to fail.
