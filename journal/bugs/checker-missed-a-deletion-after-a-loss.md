# The simulator's checker wanted a restore to have events that a client had deleted

**How it showed.** Seed 4191 at 34536d69 broke A5: no restore from the archive had offset 9. That event was archived when two disks were lost. A client deleted its stream 0.7 s later, at offset 259, and readers were shown the deletion. No recovery was needed, and a restore must leave such an event out.

**Cause.** `GuardArchive` left out what had been trimmed or deleted before the disks were lost, but afterwards allowed only for retention. The clients go on.

**Fix.** It also allows for a trim or a deletion that asked for that very event, that its epoch kept, and that the map knows to be committed. One that is unsure, lost or dropped with its writer excuses nothing. The nodes are unchanged.

**Tests.** The seed passes with the new checker, and its trace is the same up to the old failure.

**Cost.** None.
