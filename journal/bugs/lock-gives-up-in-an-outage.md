# A lock gave up if it was asked for during an outage

**How it showed.** An independent test of the packages called `lock` in an outage longer than the timeout, and got DEADLINE_EXCEEDED.

**Cause.** In all three clients the first call was outside the loop that tries again.

**Fix.** It is inside.

**Cost.** With a wrong address a lock waits until it is given up.

**Test.** `TestPackages`, "awkward node", and `TestALockWaitsThroughAnOutageThatBeganBeforeIt`.
