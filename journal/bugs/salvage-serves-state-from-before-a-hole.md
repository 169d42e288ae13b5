# A salvage served values and fences that had gone back as sure

**Found by** an independent test of the operator's tools, by reading. A story then showed it.

**How it showed.** A pack with a value's last change was missing from the archive. The incomplete backup had the older value beside later events, and a restored cluster would have served it at once.

**Cause.** Missing records held back only the timers.

**Fix.** If a replay has gone on beyond records that it lacks, the backup's state is in doubt, as after an accepted loss (`hasPassedAHole` in `salvage/state.go`). Records that are missing only at the end leave a state that the shard once had, as any backup does.

**Cost.** After restoring such a backup, values, fences and groups wait for `confirm-recovery`.

**Test.** `TestAStateThatWasReplayedPastAMissingPackIsInDoubt`.
