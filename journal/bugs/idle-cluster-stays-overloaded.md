# An idle cluster stayed "overloaded" after a stall of its disks

**Fixed.** An idle node goes on testing its disk for as long as it is overloaded.

**Found by** an independent test of the core.

**How it showed.** All disks stalled for 5 s under one append. 90 s later `status --check` still failed with "lower the load", and only more appends ended that.

**Cause.** The mean time of a sync falls only with later syncs. An idle disk was tested only until that mean was under 100 ms, and the overload ends only under 15 ms.

**Cost.** An overloaded node that has synced nothing for 100 ms syncs one block.

**Test.** `TestAnIdleClusterIsNotOverloadedAfterItsDisksHaveStalled`.
