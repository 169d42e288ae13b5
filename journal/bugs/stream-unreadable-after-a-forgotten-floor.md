# After a recovery that forgot a floor, a stream could not be read from its start

**Found by** a review of the simulator's seed 940011804, which asked what a reader of one stream gets there. It was not shown on real nodes.

**How it showed.** A quota removed events, and the survivor purged them. A power cut then took its map back by one entry, and `recover` went on from that map. Each read of the stream without a cursor timed out, until the floor rose again.

**Cause.** Such a read begins at the map's floor. If it meets a stub it is told to retry, since the floor must have just risen. Here it had not.

**Fix.** If the stubs go beyond the map's floor, the node begins the read again after them, and gives that as the horizon. A read from a cursor still fails, and names where to go on.

**Cost.** None elsewhere. Each such read passed the stubs again, until [a later fix](read-hangs-at-a-lost-trims-purge.md).

**Test.** `TestAStreamCanBeReadFromItsStartAfterARecoveryForgotItsFloor`.
