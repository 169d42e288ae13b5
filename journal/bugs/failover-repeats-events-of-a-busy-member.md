# A failover repeated a busy member's events

**Fixed.** A member remembers what it has handled until a writer says that it is committed. [Recaps](../group-recaps.md) has the design.

**How it showed.** An independent test of groups found it. In a rolling restart under a backlog, 24 of 600 events were handled twice.

**Cause.** The member forgot a stream after three sweeps. Its full window kept the new writer from sending the repeats until later.

**Cost.** A short message each way for each stream that falls idle, and memory while a shard is down.

**Test.** `TestAFailoverUnderABacklogRepeatsNothing`, `TestAMemberForgetsWhatHasBeenCommitted`, and the simulator's check G5.
