# With old disks, the last records of a deposed writer that has restarted have the offsets of lost ones

**Open.** Rank 105: If old disks have forgotten a failover, and its deposed writer has restarted, that writer's last writes take the offsets of lost ones. A fencing token or a revision can then be given twice. After `vouch` a lost cursor gets a resync, but not after snapshots of all disks, nor in a Go client of 0.4.0. Never vouch for a disk that was restored.

**Found by** the author of [the fix for cursors](mistaken-vouch-keeps-a-restarted-writers-tail.md), whose entry has the cause and the designs. It takes two bad disks, or one and a false word.

**What that fix leaves.**

- Tokens, revisions and offsets are bare numbers, which can't name a leap. An epoch in the cursor would leave them too.
- All disks are put back, the followers' from before a failover and the writer's with records that the failover dropped. Nobody vouches, so no lone tail is noted.
- A Go client of 0.4.0 puts no leap into its cursors, so they are not checked.
- Reasoned only: the tail is not lone if the follower's disk has a copy of it, from a recovery that was cut short while the writer still ran.

**What would fix it.** Only a takeover that skips every offset which the writer may have numbered. That needs skips which cost the map nothing.

**Tests.** `TestALoneTailGivesNoFencingTokenTwice` and `TestSnapshotsFromAroundAFailoverResyncALostCursor` are expected to fail.
