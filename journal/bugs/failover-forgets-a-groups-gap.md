# A failover forgot a group's gap

**Fixed.** A stream goes on past a gap only once the notice is committed. A notice takes no room, and a full shard saves it alone.

**How it showed.** The simulator, seed 930006674: a group passed events that no member had handled, and counted no gap.

**Cause.** A writer found trimmed events purged, noted a gap in memory, and gave out the stream's later events. The next writer's disk still had the trimmed ones. The member's recap of the later events then stood for those too.

**A wrong first try** forgot the wait when a stream had nothing left, and so let its next event through. The tighter check failed 3 of 900 seeds on that.

**Cost.** Such a stream waits for up to 100 ms and a commit.

**Test.** `TestAStreamWaitsUntilTheNoticeOfItsGapIsCommitted`. The simulator's G1 now wants the notice committed at the delivery, and has a mutant for that.
