# A Raft log from a disk's earlier identity made the node panic at every start

**How it showed.** A disk that had been replaced drew a new identity, and later lost the end of its Raft log, so that the earlier one was back.

**Cause.** That log's map named the node neither as a member nor as gone. The node refused the map, and went on to the restart check without one.

**Fix.** Such a log counts as none, and so as damage. A log with a gap in its entries now ends at the gap, where Raft's storage would have panicked.

**Test.** `TestARaftLogOfAnEarlierIdentityIsDamage`.

**Cost.** None.
