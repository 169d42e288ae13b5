# A quota that refuses counted events that were never committed

**Found by** an independent test of storage, by reading. After a writer's crash, a batch of 48% of the quota was stranded on its disk, and appends were refused as "full" at 55%.

**Cause.** The disk's estimate counted records from beyond an epoch's closed end. [Only a trim](quota-trims-for-uncommitted-events.md) was decided by an exact count.

**Fix.** The query names the stretches that the disk holds beyond closed ends. The disk reads each stream whose range of offsets meets one, as it does for a trimmed stream, and skips those records.

**What was weighed.** An exact count before a refusal would read a full namespace again after each deletion, and no room would return until that ended. To take the stranded records off the estimate errs the other way, since a pack's table merges them with the stream's other events. Packs can't leave them out, since a disk knows no closed ends.

**Tests.** `TestAQuotaRefusesNothingForEventsThatWereNeverCommitted` in the simulator, and `TestRecordsPastAClosedEndAreNotMeasured` on the real store, in the log and in packs.
