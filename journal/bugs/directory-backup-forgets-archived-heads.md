# `backup --data` left out archived heads in silence

**Found by** an independent test of backups and restores.

**How it showed.** All that the disks had given up to the archive had expired. A backup of them succeeded, and after its restore a conditional append began a finished stream again.

**Cause.** It looked for missing records only from the horizon, though heads lie from the base. It also passed over stubs that it could not read, from disks or an archive.

**Fix.** Both make the backup incomplete, and the command names `--from-archive` if there was one. The restored shard gets no loss for them, since no event is missing. [One case](archive-without-its-first-pack-forgets-heads.md) needed a further fix.

**Test.** `TestABackupThatLacksHeadsIsIncomplete`.

**Cost.** Such a backup fails, and leaves `FILE.incomplete`. So may one of a disk whose map is from before the base last rose.
