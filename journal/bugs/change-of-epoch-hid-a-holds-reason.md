# A lease that was late because of an absent node was listed with the reason `no_quorum`

**How it showed.** `make audit` broke L1 once. A node was killed, and was back in 350 ms. A lease that had just missed a renewal went 5.8 s after its TTL. Look-ups warned of it, but said `no_quorum`, and the audit had seen no stall.

**Cause.** By the logs and the timing, the lease was held for that node, and got its grace, as the guarantees allow. That hold was told for one sweep. The restart then ended the epoch, and the 50 ms before the next became the writer's latest reason for doubt, which is what a late lease's warning gives.

**Fix.** A lack of a quorum that lasts 300 ms or less replaces no earlier reason (`registry/leases.go`).

**Test.** `TestAChangeOfEpochDoesNotHideWhyALeaseIsLate` failed before. The audit's run with faults then passed with the same seed, though a seed does not fix its timing.

**Cost.** A lease that is late only through many such moments may be listed with an older reason.
