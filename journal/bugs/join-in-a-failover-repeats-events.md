# A join during a change of writer repeats events

**Open.** Rank 163: If a shard's writer changes while a member joins or leaves a group, a stream's next member can get events that the last has just handled. None is skipped. Make handlers idempotent, as delivery at least once requires anyway.

**Cause.** Acknowledgements that the writer has not yet committed go with it. A member hides that by skipping what it remembers having handled (`clientcore/runs.go`). But the new writer gives a moved stream straight to its new member, who remembers nothing. In the simulator, 17 of 40 events were repeated.

Promise 78 covers a failover alone, so this is within its words.

**What could be done.** The new writer already waits for each member to say that it holds nothing of an earlier epoch (`RunAck_CLEARED`). That answer could also say how far the member got in each stream. It would not help one that has left.

**Test.** `TestAJoinDuringAFailoverRepeatsNothing` is expected to fail.
