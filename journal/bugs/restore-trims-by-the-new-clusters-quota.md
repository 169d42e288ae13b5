# A restore dropped events for a quota that the new cluster already had

**Found by** an independent test of backups and restores.

**How it showed.** A set-up script had given the new cluster a smaller quota. The restore said that it had restored 20,000 events, and 10,700 were gone. A rate made it fail part way.

**Cause.** It took the backup's "trim" before the events, and the backup's quota only after them. It also kept the new cluster's "trim" for a namespace that had refused by default.

**Fix.** It lifts every quota and rate of the new cluster first. At the end, the namespaces that the backup lacks get theirs back, raised if they would trim.

**Cost.** None.

**Test.** `TestTheNewClustersLimitsDropAndRefuseNoRestoredEvent`.
