# A second crash, while a node started, stopped the cluster until `vouch`

**Fixed.** The last note holds until the next one does.

**Found by** an independent test of the core.

**How it showed.** With one node of three down, a second was killed, and killed again while it opened its directory. Nothing was served.

**Cause.** Taking the lock moved the lock file's change time, which voids the note, and the new note was written only after the whole load. A second process that was refused the lock voided it too.

**Fix.** The lock leaves the file's times alone. Open ends by renaming a new note into place, and only then moves them. Nobody can know the new change time beforehand, so for that moment the note also names the modification time that is about to be set.

An independent test of that showed the same wait after SIGTERM during a start, or a start that found its port taken. Close now leaves a note whose proof it has taken over (`TestAProofOutlivesAStopJustAfterAStart`).

**Rejected.** Rewriting the note just after locking leaves a gap, which a kill can hit.

**Cost.** None.

**Tests.** `TestASecondProcessLeavesTheProofAlone` replaces a case that expected the wait. `TestAProofOutlivesAStartThatNeverEnds` and `TestAProofOutlivesACrashJustAsTheLockFileIsTouched`.
