# A backup of a recovered cluster's disks invented a loss

**Found by** an independent test of the backup fixes.

**How it showed.** After `recover` from a node that had been cut off, `backup --data --from-archive` failed with "thinned out in the archive". Its file put `DATA_LOSS` among events that were all there.

**Cause.** The lost majority had purged expired events from the archive, and the recovered map's floors were lower. Any such stub was taken to show that the cluster had outlived the disks.

**Fix.** Only one in a pack that is newer than the disks' map does.

**Cost.** None.

**Test.** `TestOnlyAThinnedPackThatIsNewerThanTheDisksIsALoss`.
