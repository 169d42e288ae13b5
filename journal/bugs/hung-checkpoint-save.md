# A node whose saves of checkpoints hang is not called stuck

**Open.** Rank 326: A node whose saves of checkpoints hang is not called stuck, and may never catch up. Status fails, but blames no disk.

Restart the node once its disk is mended, or replace the disk.

**How it showed.** An independent tester of [the fix for hung reads](hung-checkpoint-read.md) froze one node's `checkpoints/` on real processes, and paused the node for 3 s. It stayed "well" and "catching up on 12 shards" for the 50 s of the run, and wrote none. No append failed. `status --check` did fail, but blamed no disk.

**Cause.** Saves are not timed. Loads share their four workers and their locks, and a load is timed only once it has both.

**What was tried.** Nothing. A save is one write and one sync of the whole file, so timing it as it stands would [call a slow disk stuck](large-checkpoint-looked-stuck.md).

**Test.** `TestALoadThatWaitsBehindAHungSaveOfACheckpointIsTimed` is expected to fail.
