# A restore didn't say that the archive was far behind

**Found by** the fix for [shards with no upload](restore-takes-unarchived-shards-for-empty.md).

**How it showed.** A cluster was lost while it uploaded the backlog of a bucket's outage. `--from-archive` restored each shard up to its last upload, and gave the present as the backup's time.

**Cause.** Nothing said where the shards ended, though a snapshot often shows that more was committed.

**Tried.** The restore refused if the map's marks showed unarchived records older than three times `--pack-after`. That always refused the sound archive of a slow bucket (`TestAnUploadTakesNothingThatExpiredSinceItsSnapshot`). And an outage that lasts until the loss leaves no trace in the bucket: it looks like a cluster that was lost earlier.

**Fix.** `restore` and `backup` say of an archive how old the shards' last events are, which the operator can compare with the time of the loss. They also count the committed records that a snapshot shows to be missing. They still succeed, since every archive lacks its shards' ends, and no other copy is to be had. [Each shard now ends in a loss](half-uploaded-archive-restores-with-success.md).

**Cost.** None. The earliest time may be that of a shard which was only idle. A file that was saved from an archive doesn't repeat this.

**Tests.** `TestARestoreNoticesThatAnOldBacklogIsHalfUploaded`, which had wanted a refusal, wants the exact count of the missing records, and none once all are uploaded. The test of the command wants the times.
