# An upgrade filled the smallest simulated disks, and nobody gave them room

**Fixed.** The scenario was wrong, and the product is unchanged.

**How it showed.** Seed 3661 failed L4 while it restarted eight nodes with 16 shards for an upgrade, before any load.

**Cause.** Its disks have 16 KiB. The epoch store compacts its log after 256 items, and 137 to 147 filled them: they had no byte of records or checkpoints. With two of three voters unable to write, there was no leader, and every node said so and asked for room.
The scenario gives such disks room during the founding and once the faults stop, but the new wait for an upgrade didn't.

**Fix.** The founding and the upgrade share one wait, in which a disk that has run out gets room after 10 s. The bound is unchanged.

**Cost.** None.

**Test.** `TestAnUpgradeThatFillsItsDisksEndsOnceTheyHaveRoom`.
