# A restore gave a removed event's failures to the next one

**Fixed.** An independent test trimmed and deleted streams whose first event was failing in a group, and then restored a backup. Events that had never run came with attempt 3, so a group that parks would have parked them too soon.

**Cause.** A backlog counts the failures of its first event. A backup lacks removed events, and the restore moved the backlog, with its count, to the next that it had. Into more shards, the opposite happened too: a failing event that no handled one followed became plain progress, and lost its count.

**Fix.** A count is kept exactly if the backup has the event at which the backlog begins.

**Test.** `TestFailuresStayWithTheirEventInARestore` failed in both ways.
