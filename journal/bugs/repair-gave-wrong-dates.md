# After disks were replaced, `--max-bytes` dropped recent events and kept old ones

**Fixed.** A repaired record's date is within about an eighth of its age.

**Found by** an independent test of removal.

**How it showed.** Under a limit of 16 MB, events from 8 MB ago were gone while 5 MB of older ones stayed, after 3 to 8 disks had been replaced in turn.

**Cause.** A repaired run took the date of whichever file was open, so a shard that began late got a date far too old, and passed it on to all its earlier records. A page had the date of its newest record, though a quiet shard's spans all of the history. The next repair copied these dates.

**Fix.** A run shares a file only with runs of about its age (`mayShare`), and the peer ends a page where the ages differ (`endAtOneAge`).

**Cost.** Repair of records that are still in the log takes more pages and files, at most about one page for each of the peer's files in each shard.

**Tests.** `TestTheLimitDropsNothingWhileSomethingMuchOlderStays` and `TestAPageForRepairHasRecordsOfOneAge`. `TestSmallRepairsShareAFileUnlessAnotherLiesBetweenThem` had runs of a day and of an hour share a file, which was this bug. It now has runs of like ages.
