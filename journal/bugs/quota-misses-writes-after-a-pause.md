# An idle namespace passed its quota several times over

**How it showed.** In an independent test of storage, a namespace that had been idle for longer than its retention took several times its quota.

**Cause.** A new write was taken to lie evenly over all offsets since the last sample, and nearly all of those were below the floor.

**Fix.** A write that is large for its tally gets a sample at its own start.

**Test.** `TestAQuotaCountsTheFirstWritesAfterAPause` failed before.
