# One slow save of the manifest held up the deletion of packs for 100 times as long

**Fixed.** A save now counts for at most 20 ms, plus 5 µs for each pack, which is four times the measured cost. So the rest after a stall is 2 s on a small disk, and 4 minutes with a day of Harborline's load.

**How it showed.** Six tests of package storage gave up waiting until all was packed, after their process had been paused, or a goroutine delayed, for up to a second.

**Cause.** The keeper rests for 100 times as long as its last save took, and deletes files only after a save. It measured that by the clock. So a sync that hung for 10 s, or a frozen process, kept dropped packs and removed events on the disk for 17 minutes.

**Not chosen.** A rest that depends only on the number of packs is simpler, but would save a small manifest more often than now, and each save has syncs that compete with the log's.

**Test.** `TestOneSlowSaveOfTheManifestDoesNotHoldUpDeletionForLong`.
