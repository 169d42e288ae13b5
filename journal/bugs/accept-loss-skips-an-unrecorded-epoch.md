# `accept-loss` gave up an epoch that the map had yet to record

**Found by** an independent test of the core, by reading. A story then showed it.

**How it showed.** A writer handed over, and the next epoch acknowledged an event. All nodes lost power before the epoch store had the handover, and two replicas came back with damaged logs. After `accept-loss` the event was gone, though all three disks had it.

**Cause.** Two bad disks leave the first epoch's end unknown. Giving that up skips every later epoch, since one may have begun.

**Fix.** A replica's answer to a seal says where its records of the next epoch begin. If that is just where a planned or an agreed epoch would begin after the end that the replies show, the end is proved, and closes without an operator (`isFollowedAt` in `shardlog/end.go`). The next epoch's recovery then meets the two bad disks, and keeps its records as any other does.

**What remains.** If the next epoch leaves out one of the nodes, its recovery might not meet both bad disks, and could hide a loss. That case is still given up, with its loss reported.

**Cost.** One field, which older nodes ignore.

**Test.** `TestTwoDamagedDisksCostNoEpochThatTheMapHasYetToRecord`.
