# If all disks are put back from snapshots, positions and fencing tokens are given again, and cursors skip events

**Open.** Rank 104: If all disks are put back from snapshots, or by rewriting only their changed files in place, positions and fencing tokens are given again, and cursors skip events. Restore from a backup instead.

**How it showed.** It is what is left of [the same bug with copied files](copied-directories-reuse-positions.md).

**Cause.** Every byte is as it would be after a power cut on the day of the snapshot.

**Tried.** The only fix is to [leap after every restart of a whole shard](../leaping-after-a-doubtful-end.md), which made ordinary faults worse.

**Test.** `TestSnapshotsOfAllDisksGiveNoPositionTwice` is expected to fail.

**Found by** the author of the fix for copied directories.
