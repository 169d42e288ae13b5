# `ReadLast` took an emptied stream for one that began after a loss

**Found by** an independent test of the backup fixes.

**How it showed.** A stream was trimmed empty, and its next append was lost. `ReadLast` gave an empty page and the stale head, and no `DATA_LOSS`. After a restore it did so for a deleted stream.

**Cause.** A backward read ends quietly at a loss if the stream has nothing before it. A stub counted as nothing, and a restored deletion has only a trim.

**Fix.** A trim counts, unless the stream's start has passed the loss. A stream of which the shard knows nothing before the loss still counts as new, as documented. [One whose events have all expired](read-last-takes-an-expired-stream-for-new.md) was fixed later.

**Cost.** Such streams meet the loss until a trim or retention passes it, as their forward readers do.

**Tests.** `TestABackwardReadDoesNotTakeAnEmptiedStreamForANewOne` and `TestReadLastMeetsALossAfterARestoredRemoval`.
