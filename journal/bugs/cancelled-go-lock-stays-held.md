# A cancelled Go `Lock` held the lock for a TTL

**How it showed.** An independent test of the clients cancelled 100 calls early. About a quarter failed and held their lock.

**Cause.** The contender was registered under the caller's context, and nothing removed one of unknown outcome.

**Fix.** The registration runs to its end, and is then deregistered.

**Cost.** None.

**Test.** `TestALockThatIsGivenUpUnansweredReturnsAndLeavesTheQueue`.
