# After a leap, lost checkpoints took the older records with them

**Found by** an independent test of vouching and of copied directories.

**How it showed.** After a true `vouch`, every checkpoint was removed. Three logs were whole, yet the shard waited for `accept-loss`, which gave up all from before the vouch.

**Cause.** [Recalling epochs](lost-checkpoints-lose-sound-records.md) stopped at any loss, and the map lists skipped offsets among those.

**Fix.** It passes them, since the map knows exactly where the records before them end. That costs nothing.

**Test.** `TestEpochsAreRecalledAcrossSkippedOffsets`.
