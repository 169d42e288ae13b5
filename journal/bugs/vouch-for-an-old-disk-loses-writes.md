# After a mistaken `vouch`, positions were given twice, and nothing reported the lost writes

**Found by** an independent check of every promise, on real nodes.

**How it showed.** One replica of an acknowledged event was absent, and the other came back on an old disk, which an operator vouched for. The next event got its offset. Status said nothing, even once the absent node was back.

**Cause.** A seal had one bit for both a proof and an operator's word, and nobody compared a returning node with what had been decided.

**Fix.** The shard [leaps over](../leaping-after-a-doubtful-end.md) all that may have been given out. A cursor from the lost records gets a resync or an error. A returning node that has a forgotten change of the map stops, and one that has only records beyond the end names them in its status.

**Test.** `TestAMistakenVouchGivesNothingTwiceAndIsReported`, `TestANodeWithEpochsThatAMistakenVouchForgotStops` and `TestANodeWithASettingThatAMistakenVouchForgotStops`. The script passes since those records are [a problem in status](status-clean-after-a-mistaken-vouch.md).

**Cost.** Offsets, epochs and fencing tokens jump after a `vouch`. It takes cluster version 3.
