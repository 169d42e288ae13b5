# A new or restored group counted gaps that were none

**Fixed.** An independent test of daily use found both, in any engine that deletes its finished runs. Real losses then can't be told apart.

**A restore** compared each backlog with the last removal under the group's whole prefix. So one deleted run that was handled, beside an older one that waits, made a gap. It now counts the events that it finds of each such backlog, against the count that the group had saved, and looks for each parked event. That needs nothing new in a backup. A count that is too high errs towards a gap.

**A new group** that starts at the oldest retained event met the stubs of streams that had been purged before it existed. Each writer now notes what is gone during the call that defines the group, and its feed passes that in silence (`dispatch/start.go`). The simulator's checker excuses what was gone when the definition was committed.

**A first try** took that note when the shard began the group. `TestAMemberHearsOfADeletionBeforeTheStreamsNextEvent` showed that this may be much later, and then hides a real gap.

**What is left.** That note is only in memory. If the writer changes before the group has read so far, the next can't know what was gone when, and counts a gap. So does a group that a client of 0.5.0 creates. To save it would put every trim of the shard in each group's first record.

**Tests.** `TestARestoreCountsAGapOnlyForAnEventThatTheGroupLacks` and `TestANewGroupHasNoGapForWhatWasGoneBeforeIt`.
