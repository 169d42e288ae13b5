# While a member was slow, each retry of `accept-loss` asked everyone about every loss again

**How it showed.** In a story with 99 losses and one member 400 ms away, a node sent about 10,000 fetches in under a second. The command still ended.

**Cause.** A node says "try again" until the map has the loss, and began a new [round of questions](unreadable-was-taken-for-lost.md) for each retry.

**Fix.** It begins none while one is under way. The same story then counted about 2,000.

**Test.** `TestRetriesOfAcceptLossDoNotPileUpQuestions`. Before the fix, the slow member was asked 23 times.

**Cost.** An order that names other losses waits for the round that is under way.
