# A disk went on reporting lost records after its file read whole

**Fixed.** A finding in a log file or a pack is an empty file of its own, which goes when that file reads whole.

**Found by** an independent test of the core.

**How it showed.** Two nodes could not read a log file at a start. A reboot made both readable, and the shards still stayed down until `accept-loss`.

**Cause.** One bit stood for all findings, and only the end of the open epochs cleared it, which two such bits prevent.

**Fix.** `storage/unread.go`. The flag's name says how many good bytes the file had. Without room for a flag, the bit is set as before. A read that only lacked a descriptor is now no finding at all.

**Cost.** A synced empty file for each finding. 0.5.0 ignores them, so after a rollback it knows of the damage, but not that it was in the log.

**Tests.** `TestALossIsTakenBackOnceItsFileReadsWhole`, `TestALossStandsWhileItsFileLacksABatch` and `TestAReadWithoutADescriptorFindsNoDamage`.
