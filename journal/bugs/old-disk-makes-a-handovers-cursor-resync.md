# After a power cut in a handover, one old disk cost a true cursor a resync

**Found by** an independent test of the core, by reading, and then by a random seed.

**How it showed.** A writer handed over, and a watcher got the next epoch's start as its cursor. All nodes lost power before the map had the handover, and the only follower with the last record came back with an old disk. The watcher was told to resync, though nothing was lost.

**Cause.** A last record that only the writer has was taken to mean that the followers may have [taken over, and been forgotten](copied-tail-hides-a-forgotten-takeover.md). But both followers had answered, and neither had accepted a takeover.

**Fix.** That cursor is distrusted only if a follower is absent (`lacksAFollowersAnswer` in `shardlog/leaps.go`).

**Not chosen.** A synced note of each handover on the writer's disk would tell all cases apart, but adds a sync to the one moment in which appends wait.

**Cost.** If both followers' disks are bad, and forget a takeover of a planned epoch, a cursor at exactly that start gets no resync. That is among the losses which two bad disks can hide. A true `vouch` beside the follower that had the last record still costs the resync.

**Tests.** `TestAHandoversCursorOutlivesAPowerCutBesideAnOldDisk`, and the search `leaps/flaw/both-followers-rule-out-nothing`. `TestAWatcherIsGivenNoCursorHalfwayThroughALeap` now reaches its leap by a `vouch` beside an absent follower, and checks the same.
