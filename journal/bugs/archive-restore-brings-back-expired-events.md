# A restore from the archive brought back events that had expired before the last upload

**Found by** an independent test of the archive, as a lead.

**How it showed.** In a story, an event expired and ten more were uploaded. The restore had them all, which the shard never had at one time.

**Cause.** Only a snapshot has the floors, and it could be an hour older than the packs.

**Fix.** An upload that follows a rise of the floors saves a snapshot first.

**Test.** `TestARestoreFromTheArchiveHasNothingThatExpiredBeforeTheLastUpload`.

**Cost.** A shard whose floors keep rising saves a snapshot for each upload, in place of one an hour.
