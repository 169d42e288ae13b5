# A second restore forgot that a deleted stream had lost its start

**Found by** an independent test of backups and restores.

**How it showed.** Reads said `start_may_be_trimmed` after one restore, but not after a restore of that cluster's backup.

**Cause.** A deletion is restored as a trim with no removed record, and backups found removals only by such records.

**Fix.** Every backup also names each stream that has a trim in the shard's state.

**Test.** `TestADeletedStartOutlastsASecondRestore`.

**Cost.** Those names are in the file once more: under 4 MiB for a shard.
