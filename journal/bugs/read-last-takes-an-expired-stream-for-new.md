# `ReadLast` took a stream that had expired before a loss for a new one

**Found by** a review of [the fix for emptied streams](read-last-misses-a-loss-after-a-removal.md).

**How it showed.** All of a stream's events had expired, and its next append was lost. `ReadLast` gave an empty page and the stale head, and no `DATA_LOSS`. A restore turns a trimmed stream into such a one if its namespace's floor has risen, so the old cluster and the new gave different answers.

**Cause.** The search for anything before the loss counted a stub as nothing.

**Fix.** A stream's head counts. A deletion that has expired doesn't, since the name is then new, and a restore keeps nothing of it.

**Cost.** An idle stream meets the loss until retention passes it, or until it is trimmed to the error's cursor. Only then does `ReadLast` give its head.

**Tests.** `TestABackwardReadDoesNotTakeAnExpiredStreamForANewOne`. `TestRestoredHeadsOutlastARestoredLoss` had expected the stale head with no error. It now wants the loss, and then, after that trim, the same head and conditional append as before.
