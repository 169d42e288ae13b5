# A node crashed when it replayed archived records of an epoch that the map had forgotten

**Fixed.** It takes the epoch from the record.

**How it showed.** The simulator, seed 930009607 at 5890bab9. A node with a new disk stopped on a broken invariant while it caught up. A story then showed the same crash in a cluster that had lost every checkpoint, though its archive had all the records.

**Cause.** A replica whose state is older than the map's epochs asks for a checkpoint. If it gets none it tries the log, and relied on that read to fail, since a disk must be told the epoch. The archive needn't be. So evicted records came back, and their epoch was looked up in a map that lacked it.

**Fix.** The archive has only committed records, and each names its epoch, so the replay goes on with that. The node may just have reported those offsets as lost, and advised `accept-loss`. It now withdraws that as soon as its state has passed their start.

**Tried first.** Passing over such a record, and asking for a checkpoint again. That ends the crash, but where no checkpoint is left it gives up records that the archive has.

**Cost.** None.

**Tests.** `TestAReplicaThatGetsNoCheckpointOutlivesForgottenEpochsFromTheArchive`, and `TestAStateIsReplayedFromTheArchiveThroughForgottenEpochs`, which fails without either half.
