# Disks that were put back could leave a shard down, with no loss to accept

**Found by** an independent test of recovery, on five nodes that were recovered from one.

**How it showed.** A shard of which no survivor had a copy stayed down if its disks were put back and had purged a trim, a deletion or a retention that the recovered map knew nothing of. `accept-loss` listed nothing. With empty disks the shard served, but without the other events, which the old disks still had.

**Cause.** The disks' checkpoints are of the history that was given up, and are not used. The replay meets a stub and wants a checkpoint, which no member has. That counted as a loss only below `ReplayFrom`, which the stale map never raised.

**Tried first.** To note the loss at any stub. Each `accept-loss` then gave up one offset, and with a hundred purged events the shard was still down after thirty. Nor did it ask whether a member had that record whole.

**Fix.** At a stub from before a recovery, the node asks every member for the record (`history/straystate.go`). If none has it, that is a loss, and they are asked again when it is accepted. The loss carries how far the state is given up, which is to the end of what the other history can have purged. So one `accept-loss` has the writer make a new state from the records that are left, as when every checkpoint is lost.

If a member has the record, a [refill](put-back-disk-keeps-its-purges.md) should bring it. The second test showed that it didn't: a pass that has ended never asks a disk that is put back later, and the shard stayed down again. Such a find now begins another pass.

**On real nodes,** five were recovered from one. One `accept-loss` brought the shard up, with all 20 other events. In a second run the survivor's map had last heard of a commit after the eighth, and the recovery itself had given up the rest as a loss. Disks that are put back bring nothing back from beyond there, purged or not.

**Cost.** The first purged offset becomes a loss for readers, and the state is in doubt until `confirm-recovery`. It needs cluster version 4.

**Tests.** `TestAShardServesFromPutBackDisksThatPurgedWhatTheMapKnowsNothingOf`, with a hundred purged events and one `accept-loss`, and `TestNoPurgedRecordIsGivenUpWhileAMemberHasIt`.
