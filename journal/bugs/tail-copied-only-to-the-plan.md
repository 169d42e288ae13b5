# A shard stayed down when a plan's followers were all gone

**Fixed.** A recovery now copies the tail to the nodes that are well, whatever the plan names.

A recovery must get the epoch's last records onto two disks. If the epoch's own replicas can't take them, it asks the next epoch's.
Since [handovers](../handover.md), those may be fixed by a plan. When both followers failed just after the writer had planned an epoch with them, it asked nobody else, and the shard was down until one returned. If their disks were lost, that was for good.

Two random seeds found it. `TestAWriterOutlivesBothFollowersOfItsPlan` failed before the fix. No release had the bug.

If the plan moves the writer to one of two disks that are then lost together, the planned epoch still needs `tideline accept-loss`. Those two could have committed records by themselves.
