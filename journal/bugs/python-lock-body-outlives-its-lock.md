# A Python lock's body worked on beside the next holder

**How it showed.** An independent test of the packages cut off a leader that had a registration inside a TaskGroup inside its lock. The group ran for 30 s after the lock had passed on.

**Cause.** Leaving the registration's `async with` awaited a deregistration that could not get through, and so held up the cancellation.

**Fix.** On a cancellation, or with the lease at risk, deregistering goes on in the background. That holds for an inner lock too, held or awaited.

**Cost.** `close` waits up to 2 s for it, while the client has a node.

**Test.** `TestPackages`, "awkward node".
