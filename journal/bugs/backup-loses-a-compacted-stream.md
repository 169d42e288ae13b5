# A backup had nothing of a stream that was compacted while it ran

**Found by** an independent test of the operator's tools.

**How it showed.** Programs appended a snapshot and trimmed what came before. Both commands exited 0, and 50 of 50 streams came back empty.

**Cause.** A shard's end was fixed at the first read, and each page obeyed the trims of the time when it was read. Values, groups and fences were of yet other times.

**Fix.** All is of [one moment](../backup-at-one-moment.md).

**Test.** `TestARestoreGivesAStateThatTheClusterHadDuringTheBackup`, `TestAWriteWaitsUntilABackupEndsItsCut` and `TestABackupThatStallsHoldsWritesBrieflyAndIsTold`.

**Cost.** Writes wait for a round trip, and for 2 s at most. Backups have format 4. A backup through the command's own session needs an admin, as the docs said, and nodes of this release.
