# A backup of data directories lacked the events that they had given up to an archive

**Found by** a review of restores.

**How it showed.** With `--local`, a backup of all three directories exited 1, and said that records were missing. `backup --from-archive` had those but not the newest, and nothing joined the two.

**Cause.** The salvage read only the directories.

**Fix.** `backup` takes `--data` and `--from-archive` together. The directories' map says which packs are theirs, and those fill the gaps. If the archive has removed events that the directories still retain, that counts as a lack.

**Test.** `TestABackupOfADirectoryHasWhatItGaveUpToTheArchive`. It now gives the URL, which no directory knows, and compares every event.

**Cost.** None.
