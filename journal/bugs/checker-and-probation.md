# `make sim` could fail a correct system, because its wait for repair ignored probation

2 of 4,000 seeds with planned stops and small disks failed so. After the last fault, a seed gave each home 30 s to hold all of its shard.
But a home that is on probation is no replica, and gets the open epoch's records only when it moves back. A stand-in has the third copy until then. The fourth departure earns 32 s.

**A changed checker.** The wait is now `AwaitRepair`. Within the same 30 s the homes must hold every closed epoch and a checkpoint, and the three replicas the open epoch, which is a new demand.
Only the homes' copies of the open epoch get longer, and only by the probation that the shard's departures justify, as counted from the maps. `SettleAfterProbation` had the same fault, and shares the fix.

`TestAStandInHoldsTheThirdCopyForAsLongAsAProbationLasts` stages a wait of over 30 s. The product is unchanged.
