# A TypeScript or Python program that gave up on a lock, and exited, left its place for a TTL

**How it showed.** An independent review of changed tests found that the packages' test of this had been loosened. At a2e46cfa the place was gone when the call returned.

**Cause.** A fix made a cancelled call return during an outage, by leaving wholly in the background.

**Fix.** The call waits up to 500 ms for that, as Go's does.

**Test.** "A contender that gives up leaves the queue", in both packages' own tests. It wants the place gone at once again, unless the call took those 500 ms.
