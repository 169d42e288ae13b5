# `make chaos` would pass a seed whose watchers never caught up

**How it showed.** An overloaded bench ended with [125 watchers still owed deliveries](../reviews/checking-the-fixes-from-outside.md), and exited with 0. A developer who traced what relies on that status found this by reading. No seed is known to have hidden such a watcher.

**Cause.** The bench's status follows P1 to P5, as its help says and [as was decided](../checking-every-record.md#mistakes). It prints what it finds against L2 to L4, and leaves the verdict on them to its caller.
`make chaos` judged failed appends and lost leases (L2), but neither a watcher that never caught up (L4, promise 45) nor a resync within the retention (L3). It then printed "passed", and deleted the bench's log and report.

**Fix.** A seed fails on any finding of L3 or L4, and so keeps its directory. The bench and `make demo` are unchanged: they print such findings, and exit with 0.

**Test.** `TestASeedFailsIfAWatcherWasNotServed`. Seeds 1 to 10 pass the stricter verdict on real processes.

**Cost.** A seed can now fail on a machine so starved that its watchers don't catch up in the 30 s that the bench gives them.
