# Python loses a lock when every answer takes over a sixth of its TTL

**Open.** Rank 214: If every renewal takes over a sixth of the TTL, or over 5 s, the Python package takes the lease to be at risk, and gives up a lock. Use a TTL of over six times the slowest round trip.

**How it shows.** Found by reading, [in both packages](packages-drop-a-slow-renewal.md), and shown behind a delaying proxy. A lock of 3 s was held with round trips of 0.3 s, and lost with 0.65 s. The holder ends it, so no two hold it.

**Cause.** In `_lease.py`, one time is both the wait before the next try and the try's deadline. It is a sixth of the TTL for the first three tries, so the first one that could be answered begins too late.

**What was tried.** Each try ran on for half the TTL beside the later ones, as in TypeScript. That held the lock with round trips of 1.4 s. But a process with thousands of leases then [never recovered from a short stall](python-renewals-choke-after-a-stall.md), which is worse, so it was undone.

**What could be done.** Let only the first try run on, with no task or timer of its own, and bound the tries that a whole client has under way. Measure that with thousands of leases and a stall. A longer deadline alone would put off the detour around a frozen node.

**Test.** `make test-open BUGS=python-drops-a-slow-renewal` is expected to fail.
