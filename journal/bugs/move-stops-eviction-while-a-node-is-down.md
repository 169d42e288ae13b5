# After a move, one dead node stopped eviction

**Found by** an independent test of [the fix for eviction after a recovery](eviction-drops-events-that-the-archive-lacks.md), which brought it. No release had it. After a move to new addresses, with one node down, the other two filled up and refused appends.

**Cause.** Eviction took every branch for a loss, and a move adds one too. The refill had its own answer to the same question, and left moves out.

**Fix.** Both use `lastSetback`. It costs nothing. [After a real loss the wait remains](eviction-waits-for-a-dead-node-after-a-recovery.md).

**Test.** `TestEvictionGoesOnBesideADeadNodeAfterAMove` failed before.
