# A node that restarted kept the stubs that it had copied from a put-back disk

**Found by** an independent test of [the fix for disks that are put back](put-back-disk-keeps-its-purges.md). An empty node copied a lost deletion's stubs while the survivor restarted, and was restarted next. It never got those events, and status was clean.

**Cause.** The peer's warning was kept only in memory.

**Fix.** [Every node owes a pass](raft-logs-lost-disks-keep-their-purges.md) unless its disk says that one has ended. Repair takes that back, and waits for the sync, before it stores records from before the loss that come with a warning.

**Tests.** `TestANodeThatRestartsAfterCopyingStubsGetsThePurgedEvents` and `TestADiskThatIsMendedWithStubsLooksForPurgedEventsAgain`.

**Cost.** One small synced write for each shard in which that happens.
