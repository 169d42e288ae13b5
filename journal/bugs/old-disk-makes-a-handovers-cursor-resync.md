# After a power cut in a handover, one old disk costs a true cursor a resync

**Open.** Rank 190: If all nodes lose power during a handover, and a follower comes back with an old disk or stays away, one cursor can get a resync though nothing is lost.

**Found by** an independent test of the core, by reading, and then by a random seed.

**How it showed.** A writer handed over, and a watcher got the next epoch's start as its cursor. All nodes lost power before the map had the handover, and the only follower with the last record came back with an old disk. The watcher was told to resync, though nothing was lost.

**Cause.** A last record that only the writer has was taken to mean that the followers may have [taken over, and been forgotten](copied-tail-hides-a-forgotten-takeover.md). But both followers had answered, and neither had accepted a takeover.

**Tried, and undone** (f437369e): to distrust that cursor only if a follower is absent. But if both followers' disks forget a takeover, as snapshots of all disks can, that cursor then skips events with no resync, which 0.5.0 reports. A needless resync is the lesser harm.

**Left to try.** A synced note of each handover on the writer's disk would tell all cases apart, but adds a sync to the one moment in which appends wait.

**Test.** `TestAHandoversCursorOutlivesAPowerCutBesideAnOldDisk` is expected to fail. Seed 2407 meets it too, so the simulator's L3 passes over a resync at exactly such a cursor. Remove `isAtALoneLeap` with the fix.
