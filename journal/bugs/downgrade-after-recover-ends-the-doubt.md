# A node that was downgraded after `recover` ignored its doubts

**Found by** a review of [doubts](../doubt-after-a-loss.md).

**How it showed.** Before `upgrade finish`, nodes went back to the older release after a recovery, and served an old cursor as sure.

**Cause.** `recover` checked each node's release only when it ran.

**Fix.** The new history begins at cluster version 3, which older releases refuse. A recovery's pin no longer stands for a doubt.

**Test.** `TestARefusedValueNeverPassesForASureOne` and `TestASecondRecoveryKeepsTheDoubtOfOneInMidUpgrade`. In the script, the older nodes now refuse to start.

**Cost.** A recovery ends the way back to the older release.
