# A slow disk made a read say that events were gone

**Fixed.** A read that runs out of time below the floor is told to retry, and the next try goes on from there. So is one whose node has not applied the log as far as the floor.

**How it showed.** An independent test of storage slowed one read of a disk to 2.2 s. A reader of a quiet stream, whose cursor was older than the retention, got `OUT_OF_RANGE` though it had missed nothing.

**Cause.** Any page that stopped below the floor counted as trimmed, since the stub for what it had passed might lie further on.

**Cost.** A shard remembers up to 1,024 such reads.

**Tests.** `TestASlowReadOfAQuietStreamIsNotToldThatEventsAreGone`.
