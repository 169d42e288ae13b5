# A restore took shards that had yet to upload for empty

**Found by** an independent test of the backup fixes.

**How it showed.** A cluster was lost during the first uploads after `--archive` was turned on. `restore --from-archive` gave 24 of its 400 old events, with no warning.

**Cause.** A snapshot said only how far each shard had been archived, which is 0 for an empty one too.

**Fix.** It now says how far each should have been: past its first record. The restore refuses, and `backup --from-archive` saves the rest, with a loss at the end of those shards.

[A later backlog](restore-is-silent-about-an-archives-backlog.md) is reported, and not refused.

**Cost.** If a cluster is lost between a shard's first record and its upload, the restore may take that second command.

**Test.** `TestARestoreTakesNoShardThatHasYetToUploadForEmpty`.
