# An original that made a lost index again took its clone's purged packs

**Found by** a story that began to fail when the epoch store's messages changed. It had failed with over a quarter of the other seeds all along.

**How it showed.** A clone of running machines deleted a stream, and purged it from the archive. Its original then lost those events too, though it was running, and had taken its packs back out of the trash.

**Cause.** The clone had also deleted the original's index. The original made that again from the newest of its own packs for each range. A clone's packs have the same era and node in their names, and a change that the original has used too.

**Fix.** Of the packs for one range, the largest is tried first (`archive/mend.go`). Each collection is followed by a purge, which removes again whatever this cluster has really deleted.

**Cost.** If an index is lost while a purged pack's predecessor is in the trash, the removed events stay in the bucket for one more purge and one more stay in the trash. Reads hide them all along.

**Tests.** `TestALostIndexIsMadeFromTheFullestPacks`, and `TestARunningOriginalTakesBackWhatItsCloneDeletes`, which now knows the pack by its digest, since a new index has copies under new names.
