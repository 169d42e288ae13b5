# After brief pauses, an update that had timed out undid a later one

**How it showed.** An independent tester of the clients found it. A node was paused twice for 0.7 s, with 20 ms between. HTTP updates with a timeout of 1 s timed out, and their callers drained the instances at another node. The first node then stored the old updates, and 183 of 200 drains were undone. One pause of 0.95 s undid 22 of 78.

**Cause.** The gate of [the earlier fix](abandoned-update.md) compared the timeout with the longest pause, not their sum. A call that passed got its whole timeout again, and so was retried after its caller had gone.

**Fix.** The pauses are added up, and that time is taken off the call's deadline (`gateway/thaw.go`). Keyed appends go by the sum too. Keyed registrations that may be renewals are spared as before.

**Cost.** Until a node has run for 2 s after its pauses, such calls have less time there, or get `UNAVAILABLE`.

**Tests.** `TestAnOverwriteGetsNoTimeThatItMayHaveSpentUnread` and `TestFreezesThatAddUpToALongOneTurnKeyedAppendsAway` fail with the rule taken out. The tester's three cases then had 0 of 462 undone.
