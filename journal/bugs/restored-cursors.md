# After a restore, a saved cursor could skip events, or keep dead instances, in silence

**How it showed.** A named watch of a service resumed with no resync, and its consumer kept the old cluster's instances.
A named watch that retention had overtaken skipped every restored event.

**Cause.** A restore had two answers for a cursor, and neither told its consumer anything: to move it as if nothing were missing, or to drop it, which means "start now".

**Fix.** Every cursor is kept, and says what its holder has missed: the registry, or some events as well (`client/restored.go`).
A watch that this concerns begins with a resync, and a read fails with a cursor to go on from. A stream's cursor that nothing had overtaken resumes exactly.
The mark survives a second backup and restore.

**Tests.** `TestARestoredWatchOfTheRegistrySaysResync` and `TestRestoreHidesNoGap`. The latter demanded that overtaken cursors be dropped. It now demands the resync and then
every event that is left, of reads and of watches. `TestBackupUnderLoadAndRestore` demanded that a prefix's cursor be dropped, and compared a stream's as text.
It now demands a resync of the one, and exactly the next event of the other.

**Cost.** Restored cursors have a third version of the encoding, and a backup's cursor has a new field. `restore --json` has `overtaken_cursors` in place of `dropped_cursors`.
The reader of a whole shard gets one resync after a restore, even if that shard had no registrations.
