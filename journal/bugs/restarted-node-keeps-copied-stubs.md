# A node that restarted kept the stubs that it had copied from a put-back disk

**Open.** Rank 103: After `recover`, a node that copies the stubs of a lost trim from a disk that was put back, and restarts while it is catching up, never gets those events. Status is clean. Restart no node until all have caught up.

**Found by** an independent test of [the fix for disks that are put back](put-back-disk-keeps-its-purges.md).

**Cause.** The peer's warning is kept only in memory.

**Test.** `TestANodeThatRestartsAfterCopyingStubsGetsThePurgedEvents` is expected to fail.
