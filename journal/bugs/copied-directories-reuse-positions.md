# Directories that were put back from copies gave positions and fencing tokens again

**Found by** an independent check of every promise, on real nodes.

**How it showed.** All three directories were put back from an earlier `cp -a`. A lock got the same token again, and a cursor skipped two new events.

**Cause.** Such a start looked like any other.

**Fix.** Each start leaves a file that is named for its own inode and time of birth, which no copy keeps. If an epoch ends on the word of two copies, the shard [leaps](../leaping-after-a-doubtful-end.md).

**Test.** `TestDirectoriesThatArePutBackFromCopiesGiveNoPositionTwice`. The script passes unchanged.

**Cost.** Offsets jump after a move by copying too. It takes cluster version 3.

**What remains.** [Snapshots of whole disks](snapshots-of-all-disks-reuse-positions.md) keep their inodes.
