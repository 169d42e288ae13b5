# A stale conditional append succeeded while its shard was in doubt

**Found by** an independent test of recovery. A stream's last events were lost, and an append whose `if_last` named the event before them succeeded before `confirm-recovery`. A conditional put in the same shard was refused.

**Cause.** A head is found in the log, and only the state machines' conditions were checked against the doubt.

**Fix.** While a shard is in doubt, a condition that would hold is turned away if any lost record comes after the stream's head. That includes the condition that a stream is new. A caller that names the end of the loss, for a stream whose last event is unsure, has seen the loss, and goes on.

**Test.** `TestNoConditionHoldsByAHeadThatALossMayHavePutBack`.

**Cost.** Conditional appends in such a shard wait for `confirm-recovery --yes`, or for an append to that stream without a condition.
