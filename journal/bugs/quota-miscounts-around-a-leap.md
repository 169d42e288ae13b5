# After a whole restart, a quota went on counting events that had aged out, or stopped counting others

**Found by** an independent test of [the leap at every cold start](../leaping-after-a-doubtful-end.md), by reading. On real nodes, a namespace with 100 kB left was said to use 888 kB, where 0.4.0 was right. In stories, a quota of 200 events refused at 142, and in another took 320.

**Cause.** A writer that has started measures a namespace in 128 equal parts of the retained offsets, and takes off what retention has passed. A leap was nearly all of those offsets. The events before it fell in the first part, and counted until the last of them had gone. Those after it fell in the last part, and stopped counting once retention had passed the leap. 0.4.0 divides the offsets in the same way, but leaps only after `vouch`, on copied directories, or in a recovery or a restore.

**Fix.** Skipped and lost offsets take no room in the parts.

**Tests.** `TestAQuotaFreesRoomAsEventsFromBeforeALeapAgeOut` and `TestAQuotaStillCountsTheEventsAfterALeapThatRetentionHasPassed`.
