# A drain beside a dead node never ended, or was called off in silence

**How it showed.** With four nodes, one drained and one dead for ten minutes, a second death stopped half of the shards, though two healthy nodes ran. When a removal called a drain off, `node drain` waited for ever, or said that it went on.

**Cause.** A member that was away counted as one of the three that must be left. The command never looked whether the node was still draining.

**Fix.** Only active members count. A drain is refused without three others, and is called off when one of those is marked away. The command then fails, and says why.

**Tests.** `TestADrainGivesWayOnceANodeHasBeenDownForLong` and `TestADrainThatIsCalledOffSaysSo`.

**Cost.** A node that was drained and left running takes shards again if it is needed.
