# A quota that refuses counts events that were never committed

**Open.** Rank 348: After a writer's crash, a quota that refuses may count the appends that were under way and never committed, until they age out. It then refuses early by that much. Give a quota room for a few of your largest batches.

**Found by** an independent test of storage, by reading. A story shows it: a batch of 48% of the quota was stranded, and appends were refused at 55%.

**Cause.** The disk's estimate counts records from beyond an epoch's closed end. [Only a trim](quota-trims-for-uncommitted-events.md) is decided by an exact count.

**What was weighed.** Neither way was built. An exact count before a refusal would read a full namespace again after each deletion, and no room would return until that ended. To take the stranded records off the estimate errs the other way, since a pack's table merges them with the stream's other events. A fix has packs leave such records out, and the estimate of the log pass over them.

**Test.** `TestAQuotaRefusesNothingForEventsThatWereNeverCommitted` is expected to fail.
