# Python lost a lock when every answer took over a sixth of its TTL

**Fixed.** Both packages [renew in batches](../package-renewals.md), and each try runs on for half the TTL.

**How it showed.** Found by reading, [in both packages](packages-drop-a-slow-renewal.md), and shown behind a delaying proxy. A lock of 3 s was held with round trips of 0.3 s, and lost with 0.65 s. The holder ends it, so no two hold it.

**Cause.** In `_lease.py`, one time was both the wait before the next try and the try's deadline. It was a sixth of the TTL for the first three tries, so the first one that could be answered began too late.

**What was tried.** Each try ran on for half the TTL beside the later ones, as in TypeScript. That held the lock with round trips of 1.4 s. But a process with thousands of leases then [never recovered from a short stall](python-renewals-choke-after-a-stall.md), which is worse, so it was undone.

**Not taken.** The tester's patch kept a task for each lease, and had two parts:

- Only the first try runs on, for half the TTL or 5 s, in the task that keeps the lease. A timer begins the two other ways after a sixth of the TTL.
- Each client has two semaphores of 128, which bound the repeated tries at its node and on detours.

Each part by itself, the second on top of the undone fix, held a lock of 3 s with round trips of 1.3 s, and recovered from the stall within 20 s with 5,000 leases. Together they did so with 7,000, where today's package doesn't. Those were few runs. The package's own tests were not run, nor was the slow link with both parts.

**Test.** `TestPackages`, "python/slow renewals", failed before. So did the tester's script, which delays each request to real nodes by 0.9 s, and now passes.
