# `ReadLast` took an emptied stream for one that began after a loss

**Found by** an independent test of the backup fixes.

**How it showed.** A stream was trimmed empty, and its next append was lost. `ReadLast` gave an empty page and the stale head, and no `DATA_LOSS`. After a restore it did so for a deleted stream.

**Cause.** A backward read ends quietly at a loss if the stream has nothing before it. A stub counted as nothing, and a restored deletion has only a trim.

**Fix.** A trim counts, unless the stream's start has passed the loss. A stream of which the shard knows nothing before the loss still counts as new, as documented. So does one whose records have all expired, and it keeps its head: to count every stub was tried, and `TestRestoredHeadsOutlastARestoredLoss` forbids it.

**Cost.** Such streams meet the loss until a trim or retention passes it, as their forward readers do.

**Tests.** `TestABackwardReadDoesNotTakeAnEmptiedStreamForANewOne` and `TestReadLastMeetsALossAfterARestoredRemoval`.
