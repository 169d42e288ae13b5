# After ten seconds without room on its disks, a shard forgot its streams' heads

**Found by** an independent test of storage.

**How it showed.** Another program filled three disks for 25 s. Afterwards a finished stream could begin again, an idle one's cursor was refused, and status was clean.

**Cause.** A disk without room can't write stubs, so each node dropped all that was below the horizon, by its own decision. Repair then found no copy, and the base passed them.

**Fix.** Such a node asks the other homes first (`history/stubs.go`). A home says yes only if it has the stubs and room, is not asking itself, and its disk has finished any deleting. So at most one of the three is without them. Until the upgrade is finished, a node of this release drops none.

Never to drop them would have been simpler, but one full disk could then not free itself.

**Test.** `TestHeadsOutlastThreeFullDisks`, `TestTwoFullDisksLeaveNoHeadWithOneCopy` and `TestHeadsOutlastDisksThatFillInTurn`.

**Cost.** If a disk has no room at all and no ballast left, and another of the shard's is so too or is away, retention frees nothing on it until it has room for one pack of stubs.
