# A disk that was added again brought in the parent's state from beyond the fork

**Found by** an independent test of recovery.

**How it showed.** A cluster was recovered from a node that was behind, and the two given-up disks were added without their identity files. About 10 of 48 keys then had values from beyond the fork, and the parent's deletions were obeyed.

**Cause.** A node knows a set-aside checkpoint of the parent by the loss around its offset. The map has that loss only once the rebuilt epoch has ended, and the node looked as soon as it was a member.

**Fix.** It looks at a shard's only after that epoch has ended (`Map.IsRebuilding`). Ending it needs no checkpoint.

**Test.** `TestDisksThatAreAddedAgainBringNoStateFromBeyondTheFork`.

**Cost.** Such a node answers no request for the shard's checkpoint until then. The shard doesn't serve meanwhile in any case.
