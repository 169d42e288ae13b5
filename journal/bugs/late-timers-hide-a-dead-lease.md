# A new writer took old timers for new, and listed a dead lease without a warning

**Fixed.** A node dates a writer's word by its own pings.

**How it showed.** The simulator, seed 930000276 at b0957032, failed L1. A lease with a TTL of 1 s was listed as heard, with no warning, 3.9 s after its last renewal.

**Cause.** A writer hands its successor the length of each lease's silence. The successor believes that if it heard from the old writer in the last 300 ms, and it counted those from when it read the message. This one had been paused for 3 s. It then read the old writer's last confirmation and its timers together, so every lease seemed 3 s younger than it was. A link that stalls and then delivers does the same.

**Fix.** A word counts as older by as much as its sender's answer to a ping is overdue. Timers that follow a late word still bound the deadlines, but answers say `new_writer` until each lease is renewed or marked. Looking only for the node's own pauses would have missed the stalled link.

**Cost.** A handover while replication queues for over 300 ms brings that warning, for up to one renewal's interval.

**Test.** `TestTimersThatWereLongOnTheirWayHideNoDeadLease`, and mutant 14d.
