# A node whose saves of checkpoints hang is not called stuck

**Fixed.** A save is timed like a read, and makes the disk stuck after 3 s, and 3 s more for each MiB.

**How it showed.** An independent tester of [the fix for hung reads](hung-checkpoint-read.md) froze one node's `checkpoints/` on real processes, and paused the node for 3 s. It stayed "well" and "catching up on 12 shards" for the 50 s of the run, and wrote none. No append failed. `status --check` did fail, but blamed no disk.

**Cause.** Saves were not timed. Loads share their four workers and their locks, and a load is timed only once it has both.

**Cost.** A hung save of 30 MB takes 90 s to be noticed. A save is one write and one sync of the whole file, so a fixed limit would [call a slow disk stuck](large-checkpoint-looked-stuck.md).

**Test.** `TestALoadThatWaitsBehindAHungSaveOfACheckpointIsTimed` failed before. `TestASaveOfALargeCheckpointIsGivenTimeForEachPiece` guards the allowance.
