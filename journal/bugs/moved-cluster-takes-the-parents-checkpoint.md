# After a move, a disk of the parent that was added again brought the parent's state

**Found by** a story in the simulator, written after [the same bug in a recovery](disk-added-again-brings-the-parents-state.md).

**How it showed.** The old machines had served on after a move by copying. One of their disks then joined the moved cluster without its identity, and its state was at offset 301 in a shard of 4 records.

**Cause.** A node knew another history's checkpoint only by the loss around it, and a move has none. Both sides also used the same epochs, so their records could pass for each other's.

**Fix.** A set-aside checkpoint is taken only if its last record has the epoch and writer that the map says. From cluster version 3 a new history goes on in epochs that its parent won't reach.

**Test.** `TestDisksOfAMovedClustersParentBringNothingOfTheirOwn`.

**Cost.** Epochs jump after a move. Offsets need not.
