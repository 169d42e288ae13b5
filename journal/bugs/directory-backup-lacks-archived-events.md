# A backup of data directories lacks the events that they gave up to an archive

**Open.** Rank 322: `backup --data` fails if the disks have given events up to an archive, and leaves the rest in `FILE.incomplete`. `backup --from-archive` has those events but not the newest, and nothing joins the two.

**How it shows.** A review of restores found it. With `--local`, a backup of all three directories exits 1, and says that records are missing.

**Cause.** `salvage/disks.go` reads only the directories.

**What could be done.** Take the older pieces from the archive, as `salvage/archive.go` does. The directories' map says which era is theirs.

**Test.** `TestABackupOfADirectoryHasWhatItGaveUpToTheArchive` is expected to fail.
