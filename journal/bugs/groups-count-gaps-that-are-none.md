# A new or restored group counted gaps that were none

**Fixed.** An independent test of daily use found both, in any engine that deletes its finished runs. Real losses then can't be told apart.

**A restore** compared each backlog with the last removal under the group's whole prefix. So one deleted run that was handled, beside an older one that waits, made a gap. It now counts the events that it finds of each such backlog, against the count that the group had saved, and looks for each parked event. That needs nothing new in a backup. A count that is too high errs towards a gap.

**A new group** that starts at the oldest retained event met the stubs of streams that had been purged before it existed. The writer that begins it now notes what was gone then, and its feed passes that in silence. The simulator's checker excuses the same events, and no others.

**What is left.** That note is only in memory. If the writer changes before the group has read so far, the next can't know what was gone when, and counts a gap. To save it would put every trim of the shard in each group's first record.

**Tests.** `TestARestoreCountsAGapOnlyForAnEventThatTheGroupLacks` and `TestANewGroupHasNoGapForWhatWasGoneBeforeIt`.
