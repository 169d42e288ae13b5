# After a recovery, a claim deleted the last copy of a shard's values

**Fixed.** An earlier era is another history if its snapshot has applied records that the shard has since given up and skipped. Status names it, and it stays until it is discarded.

**How it showed.** An independent test of the archive lost a shard's three disks with the quorum, when a value was older than the retention. After `recover`, `accept-loss` and `archive claim`, no snapshot had the value.

**Cause.** Only uploads after the fork showed another history, and a shard that has lost its state has none.

**Cost.** Such a recovery needs a discard before removed events leave the bucket. [Without a new era, the snapshot still goes](accepted-loss-displaces-the-last-snapshot.md).

**Tests.** `TestAClaimKeepsTheSnapshotOfAStateThatARecoveryLost`, and `TestARecoveryThatLostNoStateLeavesNoOtherHistory` for the opposite mistake.
