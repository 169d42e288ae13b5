# A restore brings back a loss that a removed namespace had passed

**Open.** Rank 181: If a namespace had passed a loss that the one around it had not, and was then removed, its streams meet that loss after a restore. Go on from the error's cursor.

**Found by** an independent test of the backup fixes.

**Cause.** The old cluster keeps a removed namespace's floor. The new one has only that of the namespace around it, which must be the lower, or it would [hide the loss](restore-hides-a-loss-behind-a-removed-namespace.md) from the others.

**What was weighed.** Nothing was built. The restore could create the namespace, raise its floor and remove it again. But no backup has its settings, the new cluster may have no room for it, and the quota around it must then be set from a count that follows the removal, or it would trim restored events.

**Test.** `TestARemovedNamespacesFloorStaysAfterALoss` is expected to fail.
