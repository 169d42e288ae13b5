# Deleted events stayed in the archive while the first home was not a replica

**Fixed.** The first home that is a replica collects, purges and evicts. If no home is one, the writer purges.

**Cause.** Only replicas know a shard's trims. A first home with a full disk could still be reached, so it kept the job, and found nothing to purge.

**Also.** A replica now waits for its state before it collects, or it would put the purge off for another hour.

**Test.** `TestDeletedEventsLeaveTheArchiveWhileHomesAreNoReplicas`.
