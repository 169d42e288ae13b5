# A restore doesn't say that the archive was far behind

**Open.** Rank 161: If a cluster is lost while its uploads are far behind, as after an outage of the bucket, `--from-archive` restores each shard up to its last upload, and doesn't say that much more than `--pack-after` is missing. Watch the archive's backlog.

**Found by** the fix for [shards with no upload](restore-takes-unarchived-shards-for-empty.md).

**Cause.** A snapshot says how far each shard is archived, and not how far it is committed.

**Tried.** The restore refused if the map's marks showed unarchived records older than three times `--pack-after`. That passed the test, but always refused the sound archive of a slow bucket (`TestAnUploadTakesNothingThatExpiredSinceItsSnapshot`). Nothing can show a backlog that began after the last snapshot.

**Test.** `TestARestoreNoticesThatAnOldBacklogIsHalfUploaded` is expected to fail.
