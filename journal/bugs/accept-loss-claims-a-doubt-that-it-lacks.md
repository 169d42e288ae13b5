# Before `upgrade finish`, `accept-loss` claimed a doubt that it lacked

**Fixed.** It [asks for `upgrade finish` first](accept-loss-in-mid-upgrade-serves-old-state.md).

**How it showed.** An independent test of recoveries accepted a loss at cluster version 2. The command said that no older value or fence would be served, and both were.

**Cause.** Doubts need version 3, and the note was printed regardless.

**Cost.** One more command, which ends the way back to the older release.

**Test.** `TestNoLossIsAcceptedUntilTheUpgradeIsFinished`. The original script stops at the refusal, so its rerun follows that advice first.

**Since then** a node [raises the version by itself](../oldest-release.md) before it proposes anything else. The refusal and its tests are gone, and `TestAnOldMapIsRaisedBeforeAnyShardServes` stands in for them.
