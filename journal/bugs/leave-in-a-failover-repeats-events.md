# A clean leave during a failover repeated events

**Fixed.** A member that leaves recaps to each shard's writer, whichever that is by now, until all that it has handled is committed.

**How it showed.** Tests of groups and restores failed on busy machines, and were made to excuse such repeats. Those excuses are gone.

**Cause.** The member waited only for the writers that it had had.

**Cost.** One more round trip for a leave. If a shard with uncommitted progress is down, the leaver's other streams wait for up to 6 s.

**Test.** `TestALeaveDuringAFailoverRepeatsNothing`. The simulator's G5 now counts a repeat after a clean leave, and has a mutant.
