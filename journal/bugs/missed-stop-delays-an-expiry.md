# A node that missed another's clean stop expires dead leases minutes late

**Open.** Rank 373: If a node was cut off while another stopped, leases that die in the 20 s after its return can expire `--away-after` late. They are marked unheard on time.

**How it shows.** A review of [loosened tests](../reviews/tests-loosened-after-failures.md) let a story run on past the mark. The simulator's own check L1 then failed: the lease was live after its TTL in a calm cluster. The guarantees describe the delay.

**Cause, and what was tried.** It is the rest of [an earlier bug](stop-unseen-by-a-node-that-was-cut-off.md), whose two attempts at a fix lost live leases.

**Test.** `TestANodeThatWasCutOffWhileAnotherStoppedExpiresALaterLeaseOnTime` is expected to fail.
