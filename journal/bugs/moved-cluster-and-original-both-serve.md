# A cluster that was moved by copying served beside its old machines

**Found by** an independent check of every promise, on real nodes.

**How it showed.** The old machines started again. Both sides gave one offset to different events, and the status of each was clean.

**Cause.** A moved cluster never called its old addresses, and a node sent its map only to one with a lower version, which the original need not have.

**Fix.** A history keeps the addresses that it has left, and calls them. The original [stops when it hears](../one-history-serves.md).

**Test.** `TestOldMachinesThatStartBesideAMovedClusterStop`, `TestOfTwoCopiesTheLaterGoesOn`, and on real processes `TestTheOriginalOfAMovedClusterStaysStoppedUntilItIsChosen`. The script passes unchanged.

**Cost.** Each node dials each old address twice a second, and the leader more often. A drill on copied disks must be kept from the original, by its certificates or its network.
