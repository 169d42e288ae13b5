# An interrupted restore didn't say that it had claimed the cluster

**Found by** an independent test of the backup fixes.

**How it showed.** After an early Ctrl-C, `restore` said only that nothing was restored. Status then showed `restoring`, and the next restore was refused.

**Cause.** A claim that got no answer was reported like one that was refused.

**Fix.** The error says that the claim may stand, and to wipe the cluster if status shows it.

**Cost.** None.

**Test.** `TestAnInterruptedClaimSaysThatItMayStand`.
