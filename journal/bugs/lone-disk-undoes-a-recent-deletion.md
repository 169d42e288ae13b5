# `backup --data` of a lone disk brought back events whose deletion was acknowledged

**Found by** a review of the tests. When unsure deletions ceased to be obeyed, `fillToSalvage` had been made to close their epochs first, which hid this.

**How it showed.** A stream was deleted and begun again, and all nodes were killed. A restore from one directory, or from two, had the old events before the new, and no reader was told.

**Cause.** A disk knew a record of the open epoch to be committed only by a checkpoint, which may take 30 s. The warning of what was left out was not in the file.

**Fix.**
- In the turn in which it acknowledges a trim or a deletion, the writer appends a note of how far the log is committed. A disk that has any write from after the acknowledgement has the note.
- What two replicas hold is sure, as in a recovery.
- The file names the streams of any removal that is still unsure. The restore lists them, and gives the shard a loss in that place.

A checkpoint after each removal would need no new record, but can be tens of megabytes. A field in the next event would touch the append path, and there may be no next event.

**Tests.** `TestALoneDirectoryObeysADeletionOfTheOpenEpoch`, `TestReadersMeetALossWhereARestoreLeavesOutWhatIsUnsure`, and `fillToSalvage` as it first was.

**Cost.** One record of about 20 bytes for each turn that commits removals in a shard. It needs cluster version 3.
