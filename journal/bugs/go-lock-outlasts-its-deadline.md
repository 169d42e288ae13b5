# Go's `Lock` returned 30 s after its deadline

**How it showed.** An independent test of the clients killed two of three nodes under a waiter with a deadline of 3 s. It returned at 33 s.

**Cause.** It waited to have left the queue. So did both packages.

**Fix.** Leaving goes on in the background. Go waits for it for 0.5 s at most, since its `Close` waits for nothing.

**Cost.** A contender may be listed briefly after its call has returned.

**Test.** `TestALockThatIsGivenUpUnansweredReturnsAndLeavesTheQueue`.
