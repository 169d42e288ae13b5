# A clean restart just after the founding held expiry

**Fixed.** A return from a clean stop never counts as flapping.

**How it showed.** The simulator, seed 7049624, failed L1 in [the last long runs](../measurements/the-last-long-runs.md#seeds). A node was stopped cleanly within a second of `init`, and dead leases expired about a second late.

**Cause.** The time before the founding counts as an absence. So the writer had heard that node for under a second between two absences, and held expiry for 1.3 s, as it would for a node that flaps.

**Fix.** A clean stop holds no lease, so its end now begins no hold. The time before a node is first heard still counts: a writer that has just started may be seeing a node that flaps.

**Cost.** None.

**Test.** `TestACleanRestartJustAfterTheFoundingHoldsNoExpiry`.
